#!/usr/bin/env bash
# Times one large BAM file through real clients, against one endpoint of a cluster on this host.
#
#   bench-large-file.sh DIRECTORY [skerry|minio]
#
# It needs aws, s5cmd, samtools and python3, and seven times the file's size in DIRECTORY.
# Environment, besides that of local-cluster.sh:
#   GIB        size of the file (10)
#   BASE_PORT  first port; each of the 16 servers uses two (9000)
set -euo pipefail

cluster=$(dirname "$0")/local-cluster.sh
directory=$(realpath -m -- "${1:?a directory for the cluster, which is deleted afterwards}")
base_port=${BASE_PORT:-9000}
file=$directory/sample.bam
downloaded_file=$directory/downloaded.bam
readonly PIECE_READ_COUNT=200000

# Concatenates copies of one piece, because compressing the whole file would take minutes.
create_file() {
  python3 - $PIECE_READ_COUNT <<'PYTHON' | samtools view --bam --fast --no-PG -o "$directory/piece.bam" -
import random, sys
bases, qualities = b"ACGT" * 64, bytes(33 + value // 4 for value in range(256))
print("@HD\tVN:1.6\n@SQ\tSN:chr1\tLN:1000000")
for index in range(int(sys.argv[1])):
    entropy = random.randbytes(150)
    print(f"read{index}\t0\tchr1\t{index + 1}\t60\t150M\t*\t0\t0\t{entropy.translate(bases).decode()}\t{entropy.translate(qualities).decode()}")
PYTHON
  piece_count=$(((${GIB:-10} << 30) / $(stat -c %s "$directory/piece.bam") + 1))
  seq "$piece_count" | sed "s|.*|$directory/piece.bam|" >"$directory/pieces"
  samtools cat --no-PG -b "$directory/pieces" -o "$file"
}

measure_rate() {
  local name=$1 start_ms
  shift
  start_ms=$(date +%s%3N)
  "$@" >"$directory/client.log"
  echo "$name: $((($(stat -c %s "$file") >> 20) * 1000 / ($(date +%s%3N) - start_ms))) MiB/s"
}

verify_download() {
  cmp "$file" "$downloaded_file"
  rm "$downloaded_file"
}

# Skerry would otherwise divide the cores among the servers, although one does most of the work.
GOMAXPROCS=$(nproc) "$cluster" start "$directory" "${2:-skerry}" 16 1 "$base_port" >/dev/null
trap '"$cluster" stop "$directory"' EXIT
source "$directory/local-cluster.env"
export AWS_ACCESS_KEY_ID=$SKERRY_ACCESS_KEY AWS_SECRET_ACCESS_KEY=$SKERRY_SECRET_KEY AWS_REGION=us-east-1 AWS_EC2_METADATA_DISABLED=true
export AWS_ENDPOINT_URL=http://127.0.0.1:$base_port S3_ENDPOINT_URL=http://127.0.0.1:$base_port no_proxy=127.0.0.1
export HTS_S3_HOST=127.0.0.1:$base_port HTS_S3_ADDRESS_STYLE=path
create_file
s5cmd mb s3://large >/dev/null

measure_rate aws-upload aws s3 cp --no-progress "$file" s3://large/aws.bam
measure_rate aws-download aws s3 cp --no-progress s3://large/aws.bam "$downloaded_file"
verify_download
s5cmd rm s3://large/aws.bam >/dev/null
measure_rate s5cmd-upload s5cmd cp "$file" s3://large/s5cmd.bam
measure_rate aws-copy aws s3 cp --no-progress s3://large/s5cmd.bam s3://large/copy.bam
measure_rate s5cmd-download s5cmd cp s3://large/copy.bam "$downloaded_file"
verify_download
measure_rate samtools-view samtools view --count --threads 8 s3+http://large/copy.bam
(($(<"$directory/client.log") == piece_count * PIECE_READ_COUNT))
