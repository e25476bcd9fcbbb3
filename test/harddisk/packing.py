"""A prototype of background packing, as an S3 client, to compare it with narrow extents.

A pack is one 12+4 extent. Each object lies within one of its data shards, so one disk holds it contiguously.
A record of a few bytes replaces the object and names its position. journal/extent-medium-objects.md has the results.
"""
import random
import time
from concurrent.futures import ThreadPoolExecutor

from clusters import DATA_SHARD_COUNT
from processes import BenchmarkError, poll_condition, sleep
from scenarios import KIB, MIB, REPLACED_SERVER, divide_counters, enable_delay, subtract_counters, sum_counters

OBJECT_COUNT, SAMPLE_COUNT, CLIENT_COUNT = 1500, 150, 10
UNIT_SIZE, STRIPE_COUNT = MIB, 10
COLLECTION_SECONDS = 50


def generate_body(index, size):
    return bytes([1 + index % 255]) * size


def assign_shards(sizes):
    """Returns the (object index, offset) pairs of each data shard, by first-fit decreasing."""
    shards, used_sizes = [], []
    for index in sorted(range(len(sizes)), key=sizes.__getitem__, reverse=True):
        target = next((shard for shard, used in enumerate(used_sizes) if used + sizes[index] <= STRIPE_COUNT * UNIT_SIZE), len(shards))
        if target == len(shards):
            shards.append([])
            used_sizes.append(0)
        shards[target].append((index, used_sizes[target]))
        used_sizes[target] += sizes[index]
    return shards


def list_ranges(shard_index, offset, size):
    """Yields the (start, length) pairs of a pack that hold size bytes at offset of one shard."""
    while size:
        stripe_index, offset_in_unit = divmod(offset, UNIT_SIZE)
        length = min(size, UNIT_SIZE - offset_in_unit)
        yield (stripe_index * DATA_SHARD_COUNT + shard_index) * UNIT_SIZE + offset_in_unit, length
        offset += length
        size -= length


class Packer:
    def __init__(self, cluster):
        generator = random.Random()
        self.cluster = cluster
        self.sizes = [int(128 * KIB * 64 ** generator.random()) for _ in range(OBJECT_COUNT)]
        self.shards = assign_shards(self.sizes)
        self.locations = {}

    def put_object(self, index):
        self.cluster.send_s3_request("PUT", f"medium/{index}", body=generate_body(index, self.sizes[index]))

    def get_object(self, index):
        if index in self.locations:
            key, ranges = self.locations[index]
            body = "".join(self.cluster.send_s3_request("GET", key, byte_range=byte_range)[1] for byte_range in ranges)
        else:
            body = self.cluster.send_s3_request("GET", f"medium/{index}")[1]
        if body.encode("latin-1") != generate_body(index, self.sizes[index]):
            raise BenchmarkError(f"object index={index} has wrong content")
        return body.encode("latin-1")

    def write_pack(self, first_shard):
        key, body, locations = f"pack/{first_shard}", bytearray(b"\xff") * (DATA_SHARD_COUNT * STRIPE_COUNT * UNIT_SIZE), {}
        for shard_index, members in enumerate(self.shards[first_shard:first_shard + DATA_SHARD_COUNT]):
            for index, offset in members:
                remaining = memoryview(self.get_object(index))
                locations[index] = key, list(list_ranges(shard_index, offset, len(remaining)))
                for start, length in locations[index][1]:
                    body[start:start + length] = remaining[:length]
                    remaining = remaining[length:]
        self.cluster.send_s3_request("PUT", key, body=body)
        with ThreadPoolExecutor(64) as executor:
            list(executor.map(lambda index: self.cluster.send_s3_request("PUT", f"medium/{index}", body=repr(locations[index])), locations))
        self.locations |= locations

    def measure_calls(self, function, arguments, client_count, object_count):
        self.cluster.evict_all_files()
        with enable_delay(self.cluster), ThreadPoolExecutor(client_count) as executor:
            before, start_time = self.cluster.get_counters(), time.monotonic()
            list(executor.map(lambda argument: bool(function(argument)), arguments))
            total = sum_counters(subtract_counters(self.cluster.get_counters(), before))
        return divide_counters(total, object_count) | {"seconds": round((time.monotonic() - start_time) / object_count, 3)}

    def is_idle(self):
        before = self.cluster.get_counters()
        sleep(3)
        return sum_counters(subtract_counters(self.cluster.get_counters(), before))["read_bytes"] < MIB

    def measure_state(self):
        poll_condition(self.is_idle, 30)
        # The size excludes the filesystem's speculative preallocation, and the block count excludes holes.
        files = [path.stat() for disk in self.cluster.disks for pattern in ("log/*.log", "extents/*/*") for path in disk.mount_point.glob(pattern)]
        space = sum(min(status.st_size, 512 * status.st_blocks) for status in files) / sum(self.sizes)
        # One client, so that no other read separates the ranges that a real implementation would request together.
        get = self.measure_calls(self.get_object, range(SAMPLE_COUNT), 1, SAMPLE_COUNT)
        self.cluster.evict_all_files()
        with enable_delay(self.cluster):
            before = self.cluster.get_counters()
            before[REPLACED_SERVER].clear()
            self.cluster.replace_disk(REPLACED_SERVER)
            self.cluster.set_delay(True)
            start_time = time.monotonic()
            self.cluster.wait_until_healthy()
            seconds = time.monotonic() - start_time
            sources = subtract_counters(self.cluster.get_counters(), before)
        del sources[REPLACED_SERVER]
        return {"space": round(space, 2), "get": get, "rebuild_seconds": round(seconds, 1), "rebuild_sources": divide_counters(sum_counters(sources), OBJECT_COUNT)}


def run_packing(cluster, _):
    packer = Packer(cluster)
    with ThreadPoolExecutor(CLIENT_COUNT) as executor:
        list(executor.map(packer.put_object, range(OBJECT_COUNT)))
    results = {"narrow": packer.measure_state()}
    results["packing"] = packer.measure_calls(packer.write_pack, range(0, len(packer.shards), DATA_SHARD_COUNT), 4, OBJECT_COUNT)
    results["collection"] = packer.measure_calls(sleep, [COLLECTION_SECONDS], 1, OBJECT_COUNT)
    results["packed"] = packer.measure_state()
    return {"rates": results}
