"""read_frames.py LIBRARY: holds the probe's reader of frames against Python's own account."""

import ast
import ctypes
import difflib
import json
import struct
import sys
import threading
import time

FRAMES = 7
read_frames = ctypes.CDLL(sys.argv[1]).read_frames
note = ctypes.create_string_buffer(4096)
places = set()


def parsed(size):
    rest, frames = note.raw[:size], []
    while rest:
        texts, rest = [], rest[2:]
        for _ in range(2):
            texts.append(rest[1:1 + rest[0]].decode(errors="surrogateescape"))
            rest = rest[1 + rest[0]:]
        frames.append((*texts, *struct.unpack("i", rest[:4])))
        rest = rest[4:]
    return frames


def check(frame, event, argument):
    if (frame.f_code, frame.f_lasti) in places:
        return
    places.add((frame.f_code, frame.f_lasti))
    known = []
    while frame:
        if frame.f_lineno:
            known.append((frame.f_code.co_name, frame.f_code.co_filename, frame.f_lineno))
        frame = frame.f_back
    for from_outside in 0, 1:
        found = parsed(read_frames(from_outside, FRAMES, note))
        assert found[0][0] == "check" and found[1:] == known[:FRAMES - 1], (found, known)


class Name(str):
    """Its characters lie apart from it."""


def far_lines(file):
    """With steps forwards and backwards that fill no single byte of any table."""
    gap = "\n" * 5000
    source = f"def 海():\n for i in range(2):{gap}  len([abs(i),{gap}abs(i)])\n海()"
    return compile(source, file, "exec")


sys.setprofile(check)
for file in "plain.py", "écluse.py", "海.py", "🌊.py", "\udce9.py":
    exec(far_lines(file))
exec(far_lines("").replace(co_filename=Name("name.py")))
ast.dump(ast.parse(open(__file__, encoding="utf-8").read()))
list(difflib.ndiff(["ocean", "ice"], ["oceans", "air"]))
json.dumps({"a": [1, {"b": 2.5}]}, indent=1)
sys.setprofile(None)
assert len(places) > 200


def read_all_along():
    while True:
        read_frames(1, FRAMES, note)


# Frames and code are freed under the reader.
threading.Thread(target=read_all_along, daemon=True).start()
end = time.monotonic() + 0.5
while time.monotonic() < end:
    exec("def down(n): return n and down(n - 1)\ndown(50)", {})
print("done")
