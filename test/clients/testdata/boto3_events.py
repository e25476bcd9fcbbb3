"""Adds a notification rule for removals to the bucket in the first argument, and removes an object."""

import sys

import boto3


def main() -> None:
    bucket = boto3.resource("s3").Bucket(sys.argv[1])
    notification = bucket.Notification()
    rules = notification.queue_configurations
    rules.append({"Id": "removals", "QueueArn": rules[0]["QueueArn"], "Events": ["s3:ObjectRemoved:*"]})
    notification.put(NotificationConfiguration={"QueueConfigurations": rules}, SkipDestinationValidation=True)
    notification.reload()
    assert notification.queue_configurations == rules, notification.queue_configurations
    bucket.objects.filter(Prefix="runs/a b.bam").delete()


if __name__ == "__main__":
    main()
