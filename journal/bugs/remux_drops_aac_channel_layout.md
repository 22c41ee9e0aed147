# remux_drops_aac_channel_layout

**Found by** a model-run check of the clients and media formats.

**Symptom** ffmpeg decoded no audio from a remuxed transport stream with quad AAC, although it decodes the source.

**Cause** The ADTS header of such audio has the channel configuration 0, and its first frame has a program config element. The init segment had only the header's fields.

**Fix** The first such element is copied to the init segment.

**Test** `TestRemuxKeepsTheChannelLayoutOfAProgramConfigElement` in `test/player`.

**Cost** None. The warning that browsers do not play such a layout remains. Stored videos are unchanged.
