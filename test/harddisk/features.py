"""The optional features that --all-features enables, as FEATURES=all of scripts/bench-one-host.sh does."""
import json
import os

from clusters import BUCKET
from processes import run_command

BUCKET_DOCUMENTS = {
    "cors": "<CORSConfiguration><CORSRule><AllowedOrigin>https://igv.example.org</AllowedOrigin>"
            "<AllowedMethod>GET</AllowedMethod></CORSRule></CORSConfiguration>",
    "lifecycle": "<LifecycleConfiguration><Rule><ID>bench</ID><Status>Enabled</Status><Filter><Prefix>bench/</Prefix></Filter>"
                 "<Expiration><Days>14</Days></Expiration></Rule></LifecycleConfiguration>",
}
BUCKET_ARN = f"arn:aws:s3:::{BUCKET}"
POLICY = {"Version": "2012-10-17", "Statement": [
    {"Effect": "Deny", "Action": "s3:Delete*", "Resource": f"{BUCKET_ARN}/raw/*"},
    {"Effect": "Allow", "Action": ["s3:ListBucket*", "s3:CreateBucket"], "Resource": BUCKET_ARN},
    {"Effect": "Allow", "Action": ["s3:GetObject*", "s3:PutObject*", "s3:DeleteObject"], "Resource": f"{BUCKET_ARN}/bench/*"},
]}


def enable_bucket_features(cluster):
    """Creates the bucket with its rules and a quota. Later generators use an access key with POLICY."""
    cluster.send_s3_request("PUT", "")
    for name, document in BUCKET_DOCUMENTS.items():
        cluster.send_s3_request("PUT", "", {name: ""}, document)
    binary = cluster.options.binary
    run_command(binary, "bucket", "quota", "--config", cluster.config_path, BUCKET, "200TB")
    policy_path = cluster.directory / "policy.json"
    policy_path.write_text(json.dumps(POLICY))
    key = json.loads(run_command(binary, "key", "create", "--config", cluster.config_path, "--policy", policy_path, "--json"))
    cluster.generator_environment = os.environ | {"SKERRY_ACCESS_KEY": key["access_key"], "SKERRY_SECRET_KEY": key["secret_key"]}
