#!/usr/bin/env python3
"""Run one measurement of docs/performance.md on a temporary cluster and print a summary.

Arguments after the scenario go to `tagstore bench`. Needs Linux.

    scripts/measure.py plain onsale --rate 200000 --duration 15s
    scripts/measure.py stop-leader onsale --rate 200000 --duration 15s
    scripts/measure.py --outage-seconds 60 pause-zone onsale --rate 100000 --duration 130s
    scripts/measure.py contention
"""

import argparse
import collections
import concurrent.futures
import contextlib
import datetime
import functools
import json
import os
import random
import re
import shutil
import signal
import socket
import ssl
import subprocess
import sys
import tempfile
import threading
import time
import urllib.request
from pathlib import Path

ALL_ROLES = "gateway,sequencer,storage"
FAULT_SECOND = 5
ERASED_CUSTOMER_COUNT = 1000
READY_TIMEOUT_SECONDS = 300
# A node is current once it is ready and has applied the head of this long ago.
MAX_LAG_SECONDS = 0.25
ZONE_COUNT = 3
MEAN_PAUSE_SECONDS = 0.05


def find_free_addresses(count):
    """Choose ports below the ephemeral range, so that a node's outgoing connection cannot take another's listener."""
    addresses = set()
    while len(addresses) < count:
        port = random.randrange(20_000, 32_768)
        with contextlib.suppress(OSError), socket.create_server(("127.0.0.1", port)):
            addresses.add(f"127.0.0.1:{port}")
    return list(addresses)


class Node:
    """One `tagstore serve` process."""

    def __init__(self, command, roles, directory, addresses, environment):
        self.roles, self.directory, self.environment = roles, directory, os.environ | environment
        self.tls_context = ssl.create_default_context(cafile=command[command.index("--tls-ca") + 1]) if "--tls-ca" in command else None
        self.http_address, self.grpc_address, self.peer_address = addresses
        self.command = [
            *command, "--roles", roles, "--data-dir", directory, "--http-address", self.http_address,
            "--grpc-address", self.grpc_address, "--peer-address", self.peer_address, "--log-level", "error",
        ]
        self.start_process()

    def start_process(self):
        self.process = subprocess.Popen(self.command, env=self.environment)
        self.retry_connection(lambda: socket.create_connection(self.http_address.split(":")))

    def kill_process(self):
        self.process.kill()
        self.process.wait()

    def open_url(self, path, **options):
        return urllib.request.urlopen(f"{'https' if self.tls_context else 'http'}://{self.http_address}{path}", context=self.tls_context, **options)

    def wait_until_ready(self):
        self.retry_connection(lambda: self.open_url("/readyz", timeout=1))

    def get_processor_seconds(self):
        user_ticks, system_ticks = Path(f"/proc/{self.process.pid}/stat").read_text().split()[13:15]
        return (int(user_ticks) + int(system_ticks)) / os.sysconf("SC_CLK_TCK")

    def get_metric(self, name):
        with self.open_url("/metrics") as response:
            return float(re.search(rf"^tagstore_{name} (.+)$", response.read().decode(), re.MULTILINE)[1])

    def retry_connection(self, open_connection):
        deadline = time.monotonic() + READY_TIMEOUT_SECONDS
        while time.monotonic() < deadline and self.process.poll() is None:
            with contextlib.suppress(OSError), open_connection():
                return
            time.sleep(0.05)
        self.kill_process()
        raise TimeoutError(f"node {self.peer_address} has exited or is not ready after {READY_TIMEOUT_SECONDS} s")


class Cluster:
    """An initialized cluster with one node per element of node_roles; exit_stack deletes it.

    With has_zones, each node is a machine, and nodes[zone::ZONE_COUNT] are one zone.
    """

    def __init__(self, exit_stack, binary, node_roles, use_tls=False, serve_flags="", environment=None, has_zones=False):
        directory = Path(exit_stack.enter_context(tempfile.TemporaryDirectory(prefix="tagstore-measure-")))
        addresses = find_free_addresses(3 * len(node_roles))
        command, tls_flags = [binary, "serve", "--join", ",".join(addresses[2::3]), *serve_flags.split()], []
        if use_tls:
            subprocess.check_output([binary, "certs", "--output-dir", directory, "127.0.0.1"])
            tls_flags = ["--tls-ca", directory / "ca.crt"]
            command += [*tls_flags, "--tls-cert", directory / "127.0.0.1.crt", "--tls-key", directory / "127.0.0.1.key"]
        self.binary, self.nodes = binary, []
        for index, roles in enumerate(node_roles):
            domain_flags = ["--zone", f"zone{index % ZONE_COUNT}", "--machine", f"machine{index}"] if has_zones else []
            self.nodes.append(Node(command + domain_flags, roles, directory / f"node{index}", addresses[3 * index : 3 * index + 3], environment or {}))
            exit_stack.callback(self.nodes[-1].kill_process)
        subprocess.check_output([binary, "init", "--http-address", addresses[0], "--nodes", str(len(node_roles)), *tls_flags])
        endpoints = ",".join(node.grpc_address for node in self.nodes if "gateway" in node.roles)
        self.client_flags = ["--endpoints", endpoints, *tls_flags]
        for node in self.nodes:
            node.wait_until_ready()

    def run_client(self, *arguments):
        return subprocess.check_output([self.binary, *arguments, *self.client_flags], text=True)

    def find_node(self, role):
        if role == "leader":
            leader = json.loads(self.run_client("status", "--json"))["leader"]
            return next(node for node in self.nodes if node.peer_address == leader)
        return next(node for node in self.nodes if node.roles == role)


def run_bench(binary, arguments, on_progress=lambda line, pid: None):
    """Print the summary of one run and return its report. on_progress receives each line of standard error."""
    with tempfile.TemporaryFile() as output:
        with subprocess.Popen([binary, "bench", *arguments, "--json"], stdout=output, stderr=subprocess.PIPE, text=True) as bench:
            line = ""
            for line in bench.stderr:
                on_progress(line, bench.pid)
        if output.tell() == 0:
            sys.exit(f"bench printed no report: {line}")
        output.seek(0)
        report = json.load(output)
    print(format_report(report), flush=True)
    if report["violationCount"]:
        sys.exit(f"violations: {report['violationExamples']}")
    return report


def format_milliseconds(value):
    return "inf" if value is None else f"{value:.{int(value < 10)}f}"


def format_report(report):
    """Return one line; latencies are p50/p99/p99.9/maximum in milliseconds."""
    fields = [f"{report['offeredPerSecond']:.0f}: {report['commitsPerSecond']:.0f}/s"]
    if report["workload"] == "onsale":
        fields.append(f"hot {report['hotPurchasesPerSecond']:.0f}/s x{report['attemptsPerPurchase']:.3f}")
    if report["workload"] == "storm":
        fields.append(f"lone {report['loneWriterCommitsPerSecond']:.0f}/s attempts {report['attemptsPerSecond']:.0f}/s")
        fields.append(f"p99 ratio {report['bystanderP99Ratio'] or float('inf'):.2f}")
    else:
        fields.append("PASS" if report["withinLatencyLimits"] else "MISS")
    if report["seats"] and report["workload"] == "onsale":
        fields.append(f"sold {report['hotSeatsSold']} arrivals {report['arrivalCount']} overtaking {report['overtakingCount']}")
    latencies = dict(report["latency"])
    for writer in report.get("writers", []):
        latencies[f"{writer['name']} {writer['commitsPerSecond']:.0f}/s x{writer['attemptsPerCommit']:.2f}"] = writer["latency"]
    if "restarts" in report:
        fields.append("restarts {restartCount} then {commitsPerSecond:.0f}/s worst {minCommitsPerSecond}/s".format(**report["restarts"]))
    for name, latency in latencies.items():
        fields.append(f"{name} " + "/".join(format_milliseconds(latency[key]) for key in ("p50Ms", "p99Ms", "p999Ms", "maxMs")))
    if "followerLag" in report:
        fields.append(f"lag {format_milliseconds(report['followerLag']['p99Ms'])}")
    if report["unansweredCount"]:
        fields.append(f"unanswered {report['unansweredCount']}")
    fields.append("cpu {serverCpuMicros:.0f}+{clientCpuMicros:.0f} disk {diskBytes:.0f} net {networkBytes:.0f}".format(**report["perCommit"]))
    fields.append(f"MiB {report['servers']['peakMemoryBytes'] >> 20}+{report['clients']['peakMemoryBytes'] >> 20}")
    return " ".join(fields)


def find_busiest_child(pid):
    """Return the child process with the most CPU time, which is the hot show's owner."""
    return int(subprocess.check_output(["ps", "--ppid", str(pid), "--sort=-pcpu", "-o", "pid="]).split()[0])


def measure_longest_pause(cluster, tag, fault_time):
    """Return the longest interval between consecutive events of tag that ends after fault_time, in milliseconds."""
    timestamps = re.findall(r'"timestamp":"([^"]+)"', cluster.run_client("read", "--tag", tag))
    seconds = [datetime.datetime.fromisoformat(timestamp).timestamp() for timestamp in dict.fromkeys(timestamps)]
    return 1000 * max(later - earlier for earlier, later in zip(seconds, seconds[1:]) if later > fault_time)


def measure_fault(exit_stack, options):
    """Inject the fault at FAULT_SECOND. Each node has one role; a stopped node resumes for the answer checks."""
    cluster = Cluster(exit_stack, options.binary, ALL_ROLES.split(",") * 3 + ["storage"] * options.extra_storage_nodes)
    role = options.scenario.split("-")[1]
    fault_time = None

    def inject_fault(line, bench_pid):
        nonlocal fault_time
        if line.split()[:2] == [str(FAULT_SECOND), "s"]:
            fault_time = time.time()
            if role == "owner":
                os.kill(find_busiest_child(bench_pid), signal.SIGKILL)
            else:
                cluster.find_node(role).process.send_signal(signal.SIGSTOP)
        elif line.startswith("Checking"):
            for node in cluster.nodes:
                node.process.send_signal(signal.SIGCONT)

    report = run_bench(options.binary, options.arguments + cluster.client_flags, inject_fault)
    series = report["series"][FAULT_SECOND - 1 :]
    print(" k/s,hot:", *(f"{sample['commitCount'] // 1000},{sample['hotCommitCount'] // 1000}" for sample in series))
    print(" p99,hot:", *(f"{format_milliseconds(sample['p99Ms'])},{format_milliseconds(sample['hotP99Ms'])}" for sample in series))
    hot_tag = f"show:{report['runId']}-0"
    print(f" longest hot pause from the fault on {measure_longest_pause(cluster, hot_tag, fault_time):.0f} ms")


def wait_until_current(cluster, nodes):
    """Print the time until the storage nodes among nodes have returned to the head."""
    start, lags = time.monotonic(), []
    replicas = [node for node in nodes if "storage" in node.roles]
    voter = next(node for node in cluster.nodes if "sequencer" in node.roles and node not in nodes)
    while replicas and time.monotonic() < start + READY_TIMEOUT_SECONDS:
        head = voter.get_metric("sequencer_head_position")
        time.sleep(MAX_LAG_SECONDS)
        lags.append(head - min(node.get_metric("replica_applied_position") for node in replicas))
        if lags[-1] <= 0 and all(node.get_metric("ready") for node in replicas):
            print(f"current after {time.monotonic() - start:.1f} s; lag in millions:", *(f"{lag / 1e6:.1f}" for lag in lags[::4]))
            return


def run_bench_with_outage(cluster, options, run_outage):
    """Start run_outage(bench_pid) at FAULT_SECOND, and print the rate and the p99 of each second."""
    with concurrent.futures.ThreadPoolExecutor(1) as thread:
        outages = []
        report = run_bench(
            options.binary, options.arguments + cluster.client_flags,
            lambda line, pid: line.split()[:2] == [str(FAULT_SECOND), "s"] and outages.append(thread.submit(run_outage, pid)),
        )
        outages[0].result()
    print(" k/s:", *(sample["commitCount"] // 1000 for sample in report["series"]))
    print(" p99:", *(format_milliseconds(sample["p99Ms"]) for sample in report["series"]))
    for error in report["clients"].get("errors", {}).values():
        print(" errors: {count} like {example}".format(**error))


def pause_processes(pids, seconds):
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
    time.sleep(seconds)
    for pid in pids:
        os.kill(pid, signal.SIGCONT)


def slow_processes(pids, seconds, speed):
    """Let pids run for the share speed of the time, at random, as a host does that gives their cores to other machines."""
    deadline = time.monotonic() + seconds
    while time.monotonic() < deadline:
        pause_processes(pids, random.expovariate(1 / MEAN_PAUSE_SECONDS))
        time.sleep(random.expovariate((1 - speed) / speed / MEAN_PAUSE_SECONDS))


def restart_nodes(nodes, seconds):
    for node in nodes:
        node.kill_process()
    time.sleep(seconds)
    with concurrent.futures.ThreadPoolExecutor(len(nodes)) as threads:
        list(threads.map(Node.start_process, nodes))


def measure_catch_up(exit_stack, options):
    """Kill a node that is not the leader, restart it after the outage, and time its return to the head."""
    cluster = Cluster(exit_stack, options.binary, [ALL_ROLES] * 3 + ["storage"] * options.extra_storage_nodes)
    leader = cluster.find_node("leader")
    targets = [next(node for node in cluster.nodes if node is not leader)]

    def run_outage(_):
        restart_nodes(targets, options.outage_seconds)
        wait_until_current(cluster, targets)

    run_bench_with_outage(cluster, options, run_outage)


def measure_outage(exit_stack, options):
    """Pause, slow down or restart a part of a cluster of three zones, whose nodes are those of separate-roles."""
    cluster = start_separate_roles(exit_stack, options, has_zones=True)
    action, target = options.scenario.split("-", 1)
    inject_faults = functools.partial(slow_processes, speed=options.speed) if action == "slow" else pause_processes
    starving = exit_stack.enter_context(concurrent.futures.ThreadPoolExecutor(len(cluster.nodes)))

    def run_outage(bench_pid):
        if target == "client":
            inject_faults([find_busiest_child(bench_pid)], options.outage_seconds)
            return
        leader_index = cluster.nodes.index(cluster.find_node("leader"))
        nodes = {
            "all": cluster.nodes,
            "zone": cluster.nodes[(leader_index + 1) % ZONE_COUNT :: ZONE_COUNT],
            "leader-zone": cluster.nodes[leader_index % ZONE_COUNT :: ZONE_COUNT],
        }.get(target) or [cluster.find_node(target)]
        for node in [node for node in cluster.nodes if node not in nodes][::-1][: options.starved_nodes]:
            starving.submit(slow_processes, [node.process.pid], 2 * options.outage_seconds, options.speed)
        if action == "restart":
            restart_nodes(nodes, options.outage_seconds)
        else:
            inject_faults([node.process.pid for node in nodes], options.outage_seconds)
        if target != "all":
            wait_until_current(cluster, nodes)

    run_bench_with_outage(cluster, options, run_outage)


def measure_large_store(exit_stack, options):
    """Alternate between an empty and a filled store, then time a restart and a rebuild."""
    cluster = Cluster(exit_stack, options.binary, [ALL_ROLES] * 3)
    subprocess.check_call(["go", "run", ".", *cluster.client_flags], cwd=Path(__file__).parent / "fill")
    for _ in range(3):
        for label, flags in (("empty", []), ("filled", cluster.client_flags)):
            print(label, end=" ")
            run_bench(options.binary, options.arguments + flags)
    for node in cluster.nodes:
        print(f"restart {measure_restart(node, wipe=False):.1f} s", flush=True)
    print(f"rebuild {measure_restart(cluster.nodes[0], wipe=True):.1f} s")


def measure_restart(node, wipe):
    node.kill_process()
    if wipe:
        shutil.rmtree(node.directory)
    start = time.monotonic()
    node.start_process()
    node.wait_until_ready()
    return time.monotonic() - start


def measure_erasure(exit_stack, options):
    """Erase ERASED_CUSTOMER_COUNT customers of a first run, evenly spread over the seconds of a second one, whose own events the checker needs."""
    cluster = Cluster(exit_stack, options.binary, [ALL_ROLES] * 3, serve_flags=options.serve_flags)
    print("before", end=" ")
    second_count = len(run_bench(options.binary, options.arguments + cluster.client_flags)["series"])

    def post_json(path, body):
        with urllib.request.urlopen(f"http://{cluster.nodes[0].http_address}{path}", json.dumps(body).encode()) as response:
            return json.load(response)

    head = post_json("/v1/read", {"backwards": True, "limit": 1})["position"]
    events = [post_json("/v1/read", {"after": after, "limit": 1})["events"][0] for after in random.sample(range(head), ERASED_CUSTOMER_COUNT)]
    tags = [tag for event in events for tag in event["tags"] if tag.startswith("customer:")]

    def erase_customer(tag):
        start = time.monotonic()
        return post_json("/v1/erase", {"query": {"items": [{"tags": [tag]}]}, "confirm": True})["eventCount"], time.monotonic() - start

    with concurrent.futures.ThreadPoolExecutor(16) as threads:
        erasures = []

        def start_erasures(line, _):
            if line.split()[1:2] == ["s"]:
                erasures.extend(threads.submit(erase_customer, tag) for tag in tags[len(erasures) :][: len(tags) // (second_count - 3) + 1])

        print("during", end=" ")
        run_bench(options.binary, options.arguments + cluster.client_flags, start_erasures)
    counts, durations = zip(*(erasure.result() for erasure in erasures))
    start = time.monotonic()
    while any(node.get_metric("pending_erasures") for node in cluster.nodes):
        time.sleep(0.1)
    milliseconds = sorted(1000 * duration for duration in durations)
    print(f" {len(counts)} erasures of {sum(counts)} events, p50 {milliseconds[len(counts) // 2]:.0f} ms, max {milliseconds[-1]:.0f} ms;", end=" ")
    print(f"the bytes were gone {time.monotonic() - start:.1f} s after the check")


def measure_tls(exit_stack, options):
    cluster = Cluster(exit_stack, options.binary, [ALL_ROLES] * 3, use_tls=True, serve_flags=options.serve_flags)
    run_bench_by_role(cluster, options)


def start_separate_roles(exit_stack, options, has_zones=False):
    """Return processes with TLS that each have one role, and two threads like a small machine."""
    roles = ["sequencer"] * 3 + ["gateway"] * options.gateway_nodes + ["storage"] * (3 + options.extra_storage_nodes)
    return Cluster(exit_stack, options.binary, roles, use_tls=True, serve_flags=options.serve_flags, environment={"GOMAXPROCS": "2"}, has_zones=has_zones)


def measure_separate_roles(exit_stack, options):
    run_bench_by_role(start_separate_roles(exit_stack, options), options)


def run_bench_by_role(cluster, options):
    """Also print each role's processor time per commit, up to the start of the checks. breadth prints its own table."""
    if options.arguments[0] == "breadth":
        print(cluster.run_client("bench", *options.arguments), end="")
        return
    samples = []

    def sample_nodes():
        samples.append([node.get_processor_seconds() for node in cluster.nodes])

    sample_nodes()
    report = run_bench(options.binary, options.arguments + cluster.client_flags, lambda line, _: line.startswith("Checking") and sample_nodes())
    sample_nodes()
    seconds = collections.Counter()
    for node, start, end in zip(cluster.nodes, samples[0], samples[1]):
        seconds[node.roles] += end - start
    micros = report["perCommit"]["serverCpuMicros"]
    print(" cpu", *(f"{roles} {micros * share / seconds.total():.1f}" for roles, share in seconds.items()), f"server {micros:.1f}")


def measure_contention(_, options):
    """Run every scenario of `tagstore bench contention`, with Decide and with the plain loop."""
    completions = subprocess.check_output([options.binary, "__completeNoDesc", "bench", "contention", ""], text=True, stderr=subprocess.DEVNULL)
    for name in completions.split()[:-1]:
        for style in ("decide", "naive"):
            print(name, style, end=" ")
            run_bench(options.binary, ["contention", name, "--style", style, *options.arguments])


SCENARIOS = {
    "plain": lambda _, options: run_bench(options.binary, options.arguments),
    "tls": measure_tls,
    "separate-roles": measure_separate_roles,
    "contention": measure_contention,
    "catch-up": measure_catch_up,
    "erasure": measure_erasure,
    "large-store": measure_large_store,
    **dict.fromkeys(["stop-storage", "stop-gateway", "stop-leader", "kill-owner"], measure_fault),
    **{f"{action}-{target}": measure_outage for action in ("pause", "slow", "restart") for target in ("zone", "leader-zone", "all", "leader", "gateway", "storage")},
    **dict.fromkeys(["pause-client", "slow-client"], measure_outage),
}


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--binary", default="bin/tagstore", help="the tagstore executable")
    parser.add_argument("--extra-storage-nodes", type=int, default=0, help="storage nodes beyond three in a fault scenario or with separate-roles")
    parser.add_argument("--gateway-nodes", type=int, default=8, help="gateway nodes of separate-roles")
    parser.add_argument("--serve-flags", default="", help="further flags of the nodes of tls and separate-roles")
    parser.add_argument("--outage-seconds", type=float, default=20, help="length of the outage of catch-up, and of the pause-, slow- and restart- scenarios")
    parser.add_argument("--speed", type=float, default=0.5, help="share of the time for which a slow or starved process runs")
    parser.add_argument("--starved-nodes", type=int, default=0, help="storage nodes outside an outage that are slow for twice its length")
    parser.add_argument("scenario", choices=SCENARIOS)
    parser.add_argument("arguments", nargs=argparse.REMAINDER)
    options = parser.parse_args()
    with contextlib.ExitStack() as exit_stack:
        SCENARIOS[options.scenario](exit_stack, options)


if __name__ == "__main__":
    main()
