terraform {
  required_providers {
    aws = { source = "registry.terraform.io/hashicorp/aws" }
  }
}

# The endpoint and the key come from AWS_ENDPOINT_URL, AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY.
provider "aws" {
  s3_use_path_style           = true
  skip_credentials_validation = true
  skip_metadata_api_check     = true
  skip_requesting_account_id  = true
}

resource "aws_s3_bucket" "dataset" {
  bucket        = "dataset"
  force_destroy = true
  tags          = { project = "reference" }
}

resource "aws_s3_bucket_versioning" "dataset" {
  bucket = aws_s3_bucket.dataset.id
  versioning_configuration {
    status = "Enabled"
  }
}

resource "aws_s3_bucket_public_access_block" "dataset" {
  bucket                  = aws_s3_bucket_versioning.dataset.bucket
  block_public_acls       = true
  ignore_public_acls      = true
  block_public_policy     = false
  restrict_public_buckets = false
}

data "aws_iam_policy_document" "public" {
  statement {
    actions   = ["s3:GetObject"]
    resources = ["${aws_s3_bucket.dataset.arn}/public/*"]
    principals {
      type        = "*"
      identifiers = ["*"]
    }
  }
  statement {
    effect    = "Deny"
    actions   = ["s3:PutObject"]
    resources = ["${aws_s3_bucket.dataset.arn}/*"]
    principals {
      type        = "AWS"
      identifiers = ["*"]
    }
    condition {
      test     = "NotIpAddress"
      variable = "aws:SourceIp"
      values   = ["127.0.0.0/8"]
    }
  }
}

resource "aws_s3_bucket_policy" "dataset" {
  bucket = aws_s3_bucket_public_access_block.dataset.bucket
  policy = data.aws_iam_policy_document.public.json
}

resource "aws_s3_object" "readme" {
  bucket  = aws_s3_bucket_policy.dataset.bucket
  key     = "public/README"
  content = "A reference dataset."
}

resource "aws_s3_bucket" "records" {
  bucket              = "records"
  object_lock_enabled = true
  force_destroy       = true
}

resource "aws_s3_bucket_object_lock_configuration" "records" {
  bucket = aws_s3_bucket.records.id
  rule {
    default_retention {
      mode  = "GOVERNANCE"
      years = 1
    }
  }
}

resource "aws_s3_object" "report" {
  bucket                        = aws_s3_bucket_object_lock_configuration.records.bucket
  key                           = "report"
  content                       = "A clinical record."
  object_lock_mode              = "GOVERNANCE"
  object_lock_retain_until_date = "2090-01-31T00:00:00Z"
  object_lock_legal_hold_status = "ON"
  force_destroy                 = true
}
