"""Twelve concurrent readers, which record what they asked and got."""

import http.client
import os
import random
import re
import subprocess
import tempfile
import threading
from urllib.parse import urlencode

from .events import HUNG, HUNG_S, LASTIN, now

KINDS = "why why chains list tail follow follow http_why http_list barriers runs status".split()
EXIT_STATUS_OF = {200: 0, 404: 2, 503: 3}


class Readers:
    """Reads `barriers`, a list of (run, barrier) that may grow, until stop()."""

    def __init__(self, log, store, barriers, pause_s=0.25):
        self.log, self.store, self.barriers, self.pause_s = log, store, barriers, pause_s
        self.newest = {}
        self.last_asked = {}  # By overview command: when the latest that has answered began.
        self.followers = set()
        self.stopping = threading.Event()
        self.server = subprocess.Popen(
            [LASTIN, "serve", *store, "--listen", "127.0.0.1:0"], stdout=subprocess.PIPE, text=True
        )
        self.port = int(re.search(r":(\d+)/", self.server.stdout.readline())[1])
        self.threads = [
            threading.Thread(target=self.keep_reading, args=pair, daemon=True)
            for pair in enumerate(KINDS)
        ]
        for thread in self.threads:
            thread.start()

    def stop(self):
        self.stopping.set()
        for thread in self.threads:
            while thread.is_alive():
                for follower in list(self.followers):
                    follower.kill()
                thread.join(0.1)
        self.server.terminate()
        self.server.wait()

    def keep_reading(self, reader, kind):
        dice = random.Random(reader)
        while not self.stopping.wait(dice.uniform(0, 2 * self.pause_s)):
            # Half of the reads go to the barrier added last, and most to a log's growing end.
            key = self.barriers[-1] if dice.random() < 0.5 else dice.choice(self.barriers)
            newest = self.newest.get(key, 0)
            near = max(0, newest + dice.randint(-40, 40))
            first = near if dice.random() < 0.7 else dice.randint(0, newest)
            self.read(kind, key, max(0, newest - 20) if kind == "tail" else first)

    def read(self, kind, key, first):
        run, barrier = key
        if kind in ("runs", "status", "barriers"):
            which = ["--run", run] if kind == "barriers" else []
            got = self.log.command(kind, [kind, *which, *self.store, "--json"], run=run)
            self.last_asked[kind] = got["began"]
            return
        last = {"why": first, "http_why": first, "tail": None, "follow": None}.get(kind, first + 40)
        asked = {"how": kind, "run": run, "barrier": barrier, "first": first, "last": last}
        arguments = ["why", barrier, first] if kind == "why" else ["list", barrier, "--from", first]
        arguments += {"list": ["--to", last], "chains": ["--to", last, "--chains"]}.get(kind, [])
        arguments += ["--run", run, *self.store, "--json"]
        if kind == "follow":
            got = self.follow(arguments, asked)
        elif kind.startswith("http"):
            got = self.fetch(asked)
        else:
            got = self.log.command("read", arguments, **asked)
        for line in got["out"].splitlines(keepends=True):
            self.learn(key, line)

    def learn(self, key, line):
        if line.endswith("\n") and '"state":"pending"' not in line:
            generation = int(re.search(r'"generation":(\d+)', line)[1])
            self.newest[key] = max(self.newest.get(key, 0), generation)

    def follow(self, arguments, asked):
        began, lines, times = now(), [], []
        with tempfile.TemporaryFile("w+") as errors:
            process = subprocess.Popen(
                [LASTIN, *map(str, arguments), "--follow"],
                stdout=subprocess.PIPE, stderr=errors, text=True,
                # If stop() kills it during the leak check, it reports that. So its reports go
                # into the history, where a true one comes with a status that the checks refuse.
                env={**os.environ, "LSAN_OPTIONS": "log_path=stderr"},
            )
            self.followers.add(process)
            for line in process.stdout:
                lines.append(line)
                times.append(now())
                self.learn((asked["run"], asked["barrier"]), line)
            status = process.wait()
            errors.seek(0)
            err = errors.read()
        self.followers.discard(process)
        status = None if self.stopping.is_set() and status == -9 else status
        return self.log.add(
            "read", began=began, ended=now(), status=status, out="".join(lines), err=err,
            times=times, **asked,
        )

    def fetch(self, asked):
        path = f"/api/runs/{asked['run']}/barriers/{asked['barrier']}/generations"
        if asked["how"] == "http_why":
            path += f"/{asked['first']}"
        else:
            path += "?" + urlencode({"from": asked["first"], "to": asked["last"]})
        began, err = now(), ""
        connection = http.client.HTTPConnection("127.0.0.1", self.port, timeout=HUNG_S)
        try:
            connection.request("GET", path)
            reply = connection.getresponse()
            status, out = EXIT_STATUS_OF.get(reply.status, reply.status), reply.read().decode()
            if status:
                out, err = "", out
        except http.client.IncompleteRead as cut:
            status, out, err = 3, cut.partial.decode(), "the stream was cut"
        except OSError as error:
            status, out, err = HUNG, "", repr(error)
        connection.close()
        return self.log.add(
            "read", began=began, ended=now(), status=status, out=out, err=err, **asked
        )
