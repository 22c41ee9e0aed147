#!/usr/bin/env python3
"""excess_requests_refuse_other_starts.py with 20 shared streams instead of 8."""
import os, pathlib, runpy

os.environ["SHARED_STREAM_COUNT"] = "20"
runpy.run_path(str(pathlib.Path(__file__).with_name("excess_requests_refuse_other_starts.py")), run_name="__main__")
