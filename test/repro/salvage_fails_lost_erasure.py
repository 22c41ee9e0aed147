#!/usr/bin/env python3
"""An upload, a delete and an erasure are lost. A salvage must erase the video, also if it was deleted after the rebuild. CONTROL=1 leaves out that delete."""
from library.salvage_cases import LostErasure, run_cases

run_cases(LostErasure)
