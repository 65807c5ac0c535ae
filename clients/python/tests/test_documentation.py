"""The example of the manual runs."""

import re
from pathlib import Path

import pytest

from tagstore import Client, QueryItem


def test_documented_decider_commits_once(url: str, store: Client, tag: str, capsys: pytest.CaptureFixture[str]) -> None:
    page = (Path(__file__).parents[3] / "docs" / "clients.md").read_text()
    (example,) = re.findall(r"```python\n(.*?)```", page, re.DOTALL)
    for _ in range(2):
        exec(example.replace("http://127.0.0.1:7400", url).replace("show:1", tag), {})
    assert capsys.readouterr().out == "bought\nbought\n"
    assert [event.quantity for event in store.read([QueryItem(tags=[tag])]).events] == [2]
