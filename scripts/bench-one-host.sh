#!/usr/bin/env bash
# Prints the rates and the CPU cost of a cluster on this host, a line per measurement.
#
#   bench-one-host.sh DIRECTORY [skerry|minio] [NAME_PATTERN]
#
# Environment, besides that of local-cluster.sh:
#   DURATION   length of each measurement (30s)
#   SERVERS    number of servers (16)
#   DISKS      disks of each server (4)
#   KEYS       objects that get-4KiB, head and list-one read (100000)
#   BASE_PORT  first port; each server uses two (9000)
#   GENERATOR  binary that generates the load, if not the servers' own
#   RATE       operations/s of the measurement "fixed-rate" (40000); the others are saturated
#   FEATURES   default: encryption at rest; none: without it;
#              all: also the audit log, a policy on the access key, a quota, lifecycle and CORS rules;
#              versioning: the default with a versioned bucket;
#              events: the default with an event for every write, to a webhook on the port below BASE_PORT
set -euo pipefail

cluster=$(dirname "$0")/local-cluster.sh
directory=$(realpath -m -- "${1:?a directory for the cluster, which is deleted afterwards}")
name_pattern=${3:-.}
base_port=${BASE_PORT:-9000}
key_count=${KEYS:-100000}
features=${FEATURES:-default}
webhook_address=127.0.0.1:$((base_port - 1))

run_measurement() {
  local name=$1
  shift
  [[ $features != versioning ]] || set -- "$@" --versioning
  [[ $name =~ $name_pattern ]] || return 0
  SKERRY=${GENERATOR:-$directory/skerry} "$cluster" bench "$directory" "$@" \
    --warm-up 3s --duration "${DURATION:-30s}" --audit-keys 100 --json 2>"$directory/bench.log" |
    jq -r --arg name "$name" '.total.all as $all
      | "\($name): \($all.rate * 10 | round / 10)/s, "
      + if $all.conflicts > 0 then "\($all.rate * (1 - $all.conflicts / $all.count) | round)/s without conflicts, " else "" end
      + "p99 \(.total.worst_p99_ms | round) ms, "
      + "CPU \(.cpu.server_us_per_operation | round)+\(.cpu.generator_us_per_operation | round) us"
      + if $all.failed + .wrong_answers > 0 then ", FAILED \($all.failed), WRONG \(.wrong_answers)" else "" end' || {
    tail -n 5 "$directory/bench.log" >&2
    return 1
  }
  [[ $features != events ]] || curl --silent --noproxy '*' "http://$webhook_address"
}

# Sends the document $2 to the benchmark's bucket, with the query string $1.
put_bucket_document() {
  curl --silent --show-error --fail-with-body --noproxy '*' --request PUT --data-binary "$2" \
    --aws-sigv4 aws:amz:us-east-1:s3 --user "$SKERRY_ACCESS_KEY:$SKERRY_SECRET_KEY" \
    --header 'x-amz-content-sha256: UNSIGNED-PAYLOAD' --header 'content-type: application/xml' \
    "http://127.0.0.1:$base_port/skerry-bench$1"
}

enable_bucket_features() {
  source "$directory/local-cluster.env"
  put_bucket_document '' ''
  put_bucket_document '?cors=' '<CORSConfiguration><CORSRule><AllowedOrigin>https://igv.example.org</AllowedOrigin>
    <AllowedMethod>GET</AllowedMethod></CORSRule></CORSConfiguration>'
  put_bucket_document '?lifecycle=' '<LifecycleConfiguration><Rule><ID>bench</ID><Status>Enabled</Status>
    <Filter><Prefix>bench/</Prefix></Filter><Expiration><Days>14</Days></Expiration></Rule></LifecycleConfiguration>'
  "$directory/skerry" bucket quota --config "$directory/cluster.yaml" skerry-bench 200TB >/dev/null
  echo '{"Version": "2012-10-17", "Statement": [
    {"Effect": "Deny", "Action": "s3:Delete*", "Resource": "arn:aws:s3:::skerry-bench/raw/*"},
    {"Effect": "Allow", "Action": ["s3:ListBucket*", "s3:CreateBucket"], "Resource": "arn:aws:s3:::skerry-bench"},
    {"Effect": "Allow", "Action": ["s3:GetObject*", "s3:PutObject*", "s3:DeleteObject"], "Resource": "arn:aws:s3:::skerry-bench/bench/*"}
  ]}' >"$directory/policy.json"
  "$directory/skerry" key create --config "$directory/cluster.yaml" --policy "$directory/policy.json" --json |
    jq -r '@sh "SKERRY_ACCESS_KEY=\(.access_key) SKERRY_SECRET_KEY=\(.secret_key)"' >>"$directory/local-cluster.env"
}

enable_events() {
  source "$directory/local-cluster.env"
  go -C "$(dirname "$0")/.." build -o "$directory/sink" ./test/events/cmd/sink
  "$directory/sink" "$webhook_address" &
  sink_process=$!
  trap 'kill "$sink_process"; "$cluster" stop "$directory"' EXIT
  local arn
  arn=$("$directory/skerry" target add --config "$directory/cluster.yaml" sink --webhook "http://$webhook_address")
  put_bucket_document '' ''
  put_bucket_document '?notification=' "<NotificationConfiguration><QueueConfiguration><Queue>$arn</Queue>
    <Event>s3:ObjectCreated:*</Event><Event>s3:ObjectRemoved:*</Event></QueueConfiguration></NotificationConfiguration>"
}

case $features in
default | versioning | events) ;;
none) export SKERRY_ENCRYPTION=false ;;
all) export EXTRA_CONFIG="audit: {directory: '$directory/audit'}" ;;
*)
  echo "bench-one-host.sh: FEATURES=$features, expected default, none, all, versioning or events" >&2
  exit 2
  ;;
esac
"$cluster" start "$directory" "${2:-skerry}" "${SERVERS:-16}" "${DISKS:-4}" "$base_port" >/dev/null
trap '"$cluster" stop "$directory"' EXIT
[[ $features != all ]] || enable_bucket_features
[[ $features != events ]] || enable_events

run_measurement pipeline pipeline --clients 1000
run_measurement fixed-rate pipeline --rate "${RATE:-40000}"
run_measurement put-4KiB put --size 4KiB
run_measurement get-4KiB get --size 4KiB --keys "$key_count"
run_measurement head head --keys "$key_count"
run_measurement list-one list-one --keys "$key_count"
run_measurement hot-key hot-key
run_measurement counter counter
# The limits on operations keep the data within the memory of a tmpfs.
for size in 128KiB 129KiB; do
  run_measurement "put-$size" put --size $size --max-operations 20000
  run_measurement "get-$size" get --size $size --keys 4000
done
run_measurement put-1MiB put --size 1MiB --clients 64 --max-operations 6000
run_measurement get-1MiB get --size 1MiB --clients 64 --keys 1000
run_measurement put-8MiB put --size 8MiB --clients 32 --max-operations 1000
run_measurement get-8MiB get --size 8MiB --clients 32 --keys 200
run_measurement put-64MiB put --size 64MiB --clients 16 --max-operations 256
run_measurement get-64MiB get --size 64MiB --clients 16 --keys 32
run_measurement range range
run_measurement single-download download --clients 1
