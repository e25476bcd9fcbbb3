#!/usr/bin/env bash
# Prints the rate of AssumeRole, and for Skerry the servers' CPU time per operation of `pipeline`: with an
# ordinary key, with a temporary credential, and with that and a bucket policy. Needs jq and the AWS CLI.
#
#   bench-credentials.sh DIRECTORY skerry|minio
#
# Environment, besides that of local-cluster.sh:
#   SERVERS, DISKS  size of the cluster (16, 4)
#   RATE            operations/s of `pipeline` (20000)
#   PHASE_SECONDS   length of each measurement (10)
#   BASE_PORT       first of two ports for each server (9000)
set -euo pipefail

cluster=$(dirname "$0")/local-cluster.sh
directory=$(realpath -m -- "${1:?a directory for the cluster, which is deleted afterwards}")
product=${2:?skerry or minio}
endpoint=http://127.0.0.1:${BASE_PORT:-9000}
bucket_arn=arn:aws:s3:::skerry-bench
role_arn=arn:aws:iam::000000000000:role/skerry-bench
export AWS_EC2_METADATA_DISABLED=true AWS_DEFAULT_REGION=us-east-1 AWS_ENDPOINT_URL=$endpoint

format_policy() {
  echo "{\"Version\": \"2012-10-17\", \"Statement\": [$1]}"
}

# Arguments: the label, and the arguments of `skerry bench`.
run_workload() {
  "$cluster" bench "$directory" "${@:2}" --json --warm-up 2s --duration "${PHASE_SECONDS:-10}s" 2>>"$directory/bench.log" | jq -r --arg name "$1" '
    "\($name): \(.total.all.rate | round)/s, p50 \(.total.all.p50_ms) ms, p99 \(.total.all.p99_ms) ms, " +
    "server CPU \(.cpu.server_us_per_operation | round) us, \(.total.all.failed) failed, \(.wrong_answers) wrong"'
}

"$cluster" start "$directory" "$product" "${SERVERS:-16}" "${DISKS:-4}" "${BASE_PORT:-9000}" >/dev/null
trap '"$cluster" stop "$directory"' EXIT
source "$directory/local-cluster.env"
export AWS_ACCESS_KEY_ID=$SKERRY_ACCESS_KEY AWS_SECRET_ACCESS_KEY=$SKERRY_SECRET_KEY
if [[ $product == minio ]]; then
  # MinIO ignores the role, and derives the credential from the key.
  run_workload AssumeRole assume-role
  exit
fi

key=$("$directory/skerry" key create --config "$directory/cluster.yaml" --json)
access_key=$(jq -r .access_key <<<"$key") secret_key=$(jq -r .secret_key <<<"$key")
key_flags=(--access-key "$access_key" --secret-key "$secret_key")
permissions=$(format_policy '{"Effect": "Allow", "Action": "s3:*", "Resource": ["'$bucket_arn'", "'$bucket_arn'/bench/*"]}')
"$directory/skerry" role create --config "$directory/cluster.yaml" skerry-bench --policy <(echo "$permissions") >/dev/null \
  --trust <(format_policy '{"Effect": "Allow", "Action": "sts:AssumeRole", "Principal": {"AWS": "arn:aws:iam::000000000000:user/'"$access_key"'"}}')
run_workload AssumeRole assume-role "${key_flags[@]}"

mapfile -t session_flags < <(
  AWS_ACCESS_KEY_ID=$access_key AWS_SECRET_ACCESS_KEY=$secret_key aws sts assume-role --role-arn $role_arn --role-session-name bench --policy "$permissions" |
    jq -r '.Credentials | "--access-key=\(.AccessKeyId)", "--secret-key=\(.SecretAccessKey)", "--session-token=\(.SessionToken)"'
)
bucket_policy=$(format_policy '
  {"Effect": "Deny", "Principal": "*", "Action": "s3:*", "Resource": ["'$bucket_arn'", "'$bucket_arn'/*"], "Condition": {"NotIpAddress": {"aws:SourceIp": "127.0.0.0/8"}}},
  {"Effect": "Deny", "Principal": "*", "Action": "s3:DeleteObject", "Resource": "'$bucket_arn'/raw/*"},
  {"Effect": "Allow", "Principal": {"AWS": "'$role_arn'"}, "Action": ["s3:GetObject", "s3:PutObject"], "Resource": "'$bucket_arn'/bench/*"}')
pipeline=(pipeline --keys 20000 --files 4 --file-size 32MiB --audit-keys 100)
"$cluster" bench "$directory" "${pipeline[@]}" --phase load >>"$directory/bench.log" 2>&1
pipeline+=(--phase run --rate "${RATE:-20000}")
# The first run fills the caches. The symmetric order cancels a drift.
for variant in warm-up key session session+policy session+policy session key; do
  case $variant in
  session+policy) aws s3api put-bucket-policy --bucket skerry-bench --policy "$bucket_policy" ;;
  *) aws s3api delete-bucket-policy --bucket skerry-bench ;;
  esac
  case $variant in
  session*) run_workload "pipeline, $variant" "${pipeline[@]}" "${session_flags[@]}" ;;
  *) run_workload "pipeline, $variant" "${pipeline[@]}" "${key_flags[@]}" ;;
  esac
done
