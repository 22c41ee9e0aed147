#!/usr/bin/env python3
"""An S3 key is lost, and deleted after the rebuild. A salvage must not restore it. CONTROL=1 writes the key again before its delete."""
from library.salvage_cases import DeletedLostKey, run_cases

run_cases(DeletedLostKey)
