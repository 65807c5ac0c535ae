package node

import (
	"archive/zip"
	"context"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/client"
	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/backup"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// A fixture, testdata/format-N.zip, holds a data directory and its backup as
// data format or cluster version N wrote them. Once that version is released, its fixture and
// buildFixtureAppend must not change. Until then, regenerate it with:
//
//	go test ./internal/server/node -run TestStoredFormats -update-fixture
//
// format-2.zip has an uncompressed log, and format-2-frames.zip a compressed one.
// format-5-restored.zip was written by the binary of 51206d2, which had restored the backup of format-5.zip.
var updateFixture = flag.Bool("update-fixture", false, "rewrite the fixture of the highest cluster version, which must be unreleased")

const (
	fixtureAppendCount = 300
	maxFixtureBytes    = 200_000
	// fixtureNodeID need not resolve: a node delivers its own messages in memory,
	// so the listeners can take any free ports.
	fixtureNodeID = "fixture.invalid:7402"
)

func buildFixtureAppend(index int) dcb.AppendRequest {
	request := dcb.AppendRequest{IdempotencyKey: fmt.Sprint("key-", index)}
	events := []dcb.Event{
		{Type: "Ordered", Tags: []string{fmt.Sprint("customer:", index%7), fmt.Sprint("item:", index%5)}, Data: fmt.Appendf(nil, `{"order":%d}`, index)},
		{Type: "Adjusted", Tags: []string{"item:0"}, Data: []byte{0, 255, byte(index)}, Quantity: new(int64(-index)), Metadata: map[string]string{"user": "é"}},
		{Type: "Untagged"},
	}
	request.Events = events[:1+index%len(events)]
	return request
}

func startFixtureNode(t *testing.T, dataDirectory string) (*Node, *client.Client) {
	config := NewStandaloneConfig(dataDirectory)
	config.AdvertiseAddress, config.Machine, config.indexBytes = fixtureNodeID, "fixture", 24<<10
	config.Logger = slog.New(slog.NewTextHandler(t.Output(), nil))
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	started, err := StartStandalone(ctx, config)
	require.NoError(t, err, "after a format change, see the comment of -update-fixture")
	t.Cleanup(func() { require.NoError(t, started.Stop()) })
	store, err := client.Connect(ctx, client.Config{Endpoints: []string{started.Info().GRPCAddress}, DisableDiscovery: true})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, store.Close()) })
	return started, store
}

func writeFixture(t *testing.T, path string) {
	root := t.TempDir()
	started, store := startFixtureNode(t, filepath.Join(root, "data"))
	for index := range fixtureAppendCount {
		_, err := store.Append(t.Context(), buildFixtureAppend(index))
		require.NoError(t, err)
	}
	_, err := (&backup.Store{Client: store}).WriteBackup(t.Context(), filepath.Join(root, "backup"))
	require.NoError(t, err)
	time.Sleep(3 * time.Second) // Lets the periodic index merges and checkpoints write their files.
	require.NoError(t, started.Stop())

	file, err := os.Create(path)
	require.NoError(t, err)
	archive := zip.NewWriter(file)
	archive.RegisterCompressor(zstd.ZipMethodWinZip, zstd.ZipCompressor())
	source := os.DirFS(root)
	err = fs.WalkDir(source, ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		content, err := fs.ReadFile(source, name)
		require.NoError(t, err)
		writer, err := archive.CreateHeader(&zip.FileHeader{Name: name, Method: zstd.ZipMethodWinZip})
		require.NoError(t, err)
		_, err = writer.Write(content)
		return err
	})
	require.NoError(t, errors.Join(err, archive.Close(), file.Close()))
}

func extractFixture(t *testing.T, path string) (root string) {
	archive, err := zip.OpenReader(path)
	require.NoError(t, err)
	defer archive.Close()
	archive.RegisterDecompressor(zstd.ZipMethodWinZip, zstd.ZipDecompressor())
	root = t.TempDir()
	require.NoError(t, os.CopyFS(root, archive))
	return root
}

// verifyFixtureContent checks every event, key and kind of index, and returns the events.
func verifyFixtureContent(t *testing.T, store *client.Client) []dcb.SequencedEvent {
	all, err := store.Read(t.Context(), dcb.ReadRequest{})
	require.NoError(t, err)
	var position uint64
	for index := range fixtureAppendCount {
		request := buildFixtureAppend(index)
		result, err := store.Append(t.Context(), request)
		require.NoError(t, err)
		require.Equal(t, dcb.AppendResult{FirstPosition: position + 1, LastPosition: position + uint64(len(request.Events)), Duplicate: true}, result)
		for _, expected := range request.Events {
			require.Equal(t, expected, all.Events[position].Event)
			position++
		}
	}
	for _, item := range []dcb.QueryItem{{Types: []string{"Untagged"}}, {Tags: []string{"item:0"}}, {Types: []string{"Ordered"}, Tags: []string{"customer:3", "item:2"}}} {
		page, err := store.Read(t.Context(), dcb.ReadRequest{Query: dcb.Query{Items: []dcb.QueryItem{item}}})
		require.NoError(t, err)
		expected := slices.DeleteFunc(slices.Clone(all.Events), func(event dcb.SequencedEvent) bool { return !item.Matches(&event.Event) })
		require.Equal(t, expected, page.Events)
	}
	result, err := store.Append(t.Context(), buildFixtureAppend(fixtureAppendCount))
	require.NoError(t, err)
	require.Equal(t, position+1, result.FirstPosition)
	return all.Events
}

func TestStoredFormatsRemainReadable(t *testing.T) {
	currentPath := fmt.Sprintf("testdata/format-%d.zip", protocol.SupportedVersions.Max)
	if *updateFixture {
		writeFixture(t, currentPath)
	}
	info, err := os.Stat(currentPath)
	require.NoError(t, err)
	require.Less(t, info.Size(), int64(maxFixtureBytes))
	paths, err := filepath.Glob("testdata/format-*.zip")
	require.NoError(t, err)
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			root := extractFixture(t, path)
			reopenedNode, reopened := startFixtureNode(t, filepath.Join(root, "data"))
			var expected dcb.Histories
			if strings.HasSuffix(path, "-restored.zip") {
				expected = dcb.Histories{{ForkPosition: 600}}
			}
			histories, _, _ := reopenedNode.getHistories()
			require.ElementsMatch(t, expected, histories)
			_, restored := startFixtureNode(t, t.TempDir())
			_, err := (&backup.Store{Client: restored}).RestoreBackup(t.Context(), filepath.Join(root, "backup"), backup.RestoreOptions{})
			require.NoError(t, err)
			events := verifyFixtureContent(t, reopened)
			manifest, err := os.ReadFile(filepath.Join(root, "backup", "manifest.json"))
			require.NoError(t, err)
			// Backups before data format 5 do not name their source.
			for index := 0; index < len(events) && !strings.Contains(string(manifest), "clusterId"); index++ {
				events[index].HistoryID = restored.ClusterID()
			}
			require.Equal(t, events, verifyFixtureContent(t, restored))
		})
	}
}
