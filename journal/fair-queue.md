# One fair queue

Status: current.

## Problem

Every queue served its work in arrival order, so one access key could fill it.
