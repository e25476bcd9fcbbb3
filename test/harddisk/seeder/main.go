// Command seeder prepares the disks of test/harddisk/full-size. Their servers must be stopped.
package main

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime/debug"

	"github.com/alecthomas/kong"
	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"skerry/internal/cli/bench/seeded"
	"skerry/internal/config"
	"skerry/internal/format"
	"skerry/internal/format/recordname"
	"skerry/internal/object/codec"
	"skerry/internal/storage/disk"
	"skerry/internal/storage/media"
	"skerry/internal/storage/tablestore"
	"skerry/internal/storage/volume"
	"skerry/test/harddisk/dataset"
)

type commands struct {
	Describe    describeCommand    `cmd:"" help:"Print the root key, and each server's S3 address and disk, as JSON."`
	Reserve     reserveCommand     `cmd:"" help:"Reserve the log positions of the objects on a disk that was never opened."`
	Write       writeCommand       `cmd:"" help:"Write the index, allocate the other files, and print the commands for xfs_db."`
	DropExtents dropExtentsCommand `cmd:"" help:"Turn a disk into a replacement that has received its records and no extent."`
	Forget      forgetCommand      `cmd:"" help:"Delete a state value."`
	Holders     holdersCommand     `cmd:"" help:"For each key on standard input, print the position of the disk that stores its body."`
}

type describeCommand struct {
	Config string `arg:""`
}

func (c *describeCommand) Run() error {
	cluster, err := config.Load(c.Config)
	if err != nil {
		return err
	}
	var servers []map[string]any
	for _, server := range cluster.Servers {
		servers = append(servers, map[string]any{"host": server.Host, "port": server.S3Port, "disk": server.Disks[0], "flash": server.FlashDirectory})
	}
	return json.NewEncoder(os.Stdout).Encode(map[string]any{"access_key": cluster.AccessKey, "secret_key": cluster.SecretKey, "servers": servers})
}

type seededDisk struct {
	Directory string `arg:""`
	Count     int    `required:"" help:"Number of objects."`
	Seed      uint64
}

func (d *seededDisk) getSet() seeded.Set { return seeded.Set{Count: d.Count, Seed: d.Seed} }

func (d *seededDisk) Validate() error { return d.getSet().Validate() }

// useStore opens the disk in directory for the duration of use.
func useStore(directory string, use func(*disk.Store) error) error {
	options := disk.Options{Directory: directory, Media: media.HDD, MeasureRecord: codec.MeasureRecord, IndexMemoryBytes: 1}
	boundDirectory, err := volume.ReadFlashDirectory(vfs.Default, directory)
	if err != nil {
		return err
	}
	if boundDirectory != "" {
		options.FlashDirectory = filepath.Dir(boundDirectory)
	}
	store, err := disk.Open(options)
	if err != nil {
		return err
	}
	return errors.Join(use(store), store.Close())
}

type reserveCommand struct{ seededDisk }

func (c *reserveCommand) Run() error {
	return tablestore.ReserveLogPositions(c.Directory, dataset.ComputeLogEnd(c.getSet()))
}

type writeCommand struct {
	seededDisk
	Image string `required:"" help:"File for the emulator's command attach."`
}

// sweepStateName has the time of the last sweep, which covered an empty disk.
const sweepStateName = "heal/sweep"

func (c *writeCommand) Run() error {
	options, err := selectIndexOptions(c.Directory)
	if err != nil {
		return err
	}
	var position int
	var salt uint64
	var version format.Version
	err = useStore(c.Directory, func(store *disk.Store) error {
		position, salt, version = store.Identity().Position, store.Volume.Salt(), store.FormatVersion()
		return store.SetState(sweepStateName, nil)
	})
	if err != nil {
		return err
	}
	seededDisk := dataset.NewDisk(c.getSet(), position, salt)
	if err := seededDisk.WriteIndex(c.Directory, version, options); err != nil {
		return err
	}
	output := bufio.NewWriter(os.Stdout)
	image, err := seededDisk.AllocateFiles(c.Directory, output)
	if err != nil {
		return err
	}
	return errors.Join(image.Save(c.Image), output.Flush())
}

// selectIndexOptions returns the table options of the index's medium. They have no compression if the server under test
// has left options without it, as release 8726206 does.
func selectIndexOptions(directory string) (*pebble.Options, error) {
	indexDirectory, err := tablestore.FindIndexDirectory(directory)
	if err != nil {
		return nil, err
	}
	paths, _ := filepath.Glob(filepath.Join(indexDirectory, "OPTIONS-*")) // The pattern is valid.
	if len(paths) == 0 {
		return nil, fmt.Errorf("the index of directory=%q has no options; start its server once", directory)
	}
	text, err := os.ReadFile(paths[len(paths)-1])
	options := dataset.NewIndexOptions(indexDirectory == filepath.Join(directory, volume.IndexDirectory))
	if bytes.Count(text, []byte("compression=NoCompression")) == len(options.Levels) {
		for level := range options.Levels {
			options.Levels[level].Compression = func() *sstable.CompressionProfile { return sstable.NoCompression }
		}
	}
	return options, err
}

type dropExtentsCommand struct{ seededDisk }

// backlogDivisor selects twice the share of the extents from which a healer follows a peer's physical order.
const backlogDivisor = 32

func (c *dropExtentsCommand) Run() error {
	options, err := selectIndexOptions(c.Directory)
	if err != nil {
		return err
	}
	err = useStore(c.Directory, func(store *disk.Store) error {
		set := c.getSet()
		for number := 0; number < set.CountLarge(); number += backlogDivisor {
			if err := repeatPut(store, recordname.FormatObject(dataset.Bucket, set.FormatKey(seeded.FindLarge(number)))); err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	err = tablestore.DropExtentRows(c.Directory, options)
	containerPaths, _ := filepath.Glob(filepath.Join(c.Directory, "extents", "*", "*")) // The pattern is valid.
	for _, path := range containerPaths {
		err = errors.Join(err, os.Remove(path))
	}
	return err
}

// repeatPut puts a record into the change log, where the healer finds it and inspects its extents.
func repeatPut(store *disk.Store, name string) error {
	records, err := store.Get(name)
	if err != nil || len(records) != 1 {
		return errors.Join(err, fmt.Errorf("name=%q has recordCount=%d, expected 1", name, len(records)))
	}
	shard, err := store.ReadShard(context.Background(), name, records[0], disk.Maintenance)
	if err == nil {
		_, err = store.Put(name, records[0], shard, nil)
	}
	return err
}

type forgetCommand struct {
	Directory string `arg:""`
	Name      string `arg:""`
}

func (c *forgetCommand) Run() error {
	return useStore(c.Directory, func(store *disk.Store) error {
		if len(store.State(c.Name)) == 0 {
			return fmt.Errorf("the disk has no state value name=%q", c.Name)
		}
		return store.SetState(c.Name, nil)
	})
}

type holdersCommand struct{}

func (*holdersCommand) Run() error {
	input := bufio.NewScanner(os.Stdin)
	for input.Scan() {
		fmt.Println(dataset.FindHolder(input.Text()))
	}
	return input.Err()
}

func main() {
	debug.SetGCPercent(200)
	parsed := kong.Parse(&commands{})
	parsed.FatalIfErrorf(parsed.Run())
}
