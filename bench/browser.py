"""A headless Chromium with a laptop's window, for the viewer's tests and benchmark."""

import os
import shutil
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager

from selenium import webdriver
from selenium.webdriver.chrome.service import Service

FLAGS = ("headless", "disable-gpu", "disable-quic", "no-first-run", "disable-sync",
         "disable-background-networking", "disable-component-update", "window-size=1366,768")


@contextmanager
def chromium() -> Iterator[webdriver.Chrome]:
    browser, driver = shutil.which("chromium"), shutil.which("chromedriver")
    if not browser or not driver:
        raise SystemExit("Chromium is missing: install the packages chromium and chromium-driver")
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as profile:
        options = webdriver.ChromeOptions()
        options.binary_location = browser
        options.arguments.extend(f"--{flag}" for flag in (*FLAGS, f"user-data-dir={profile}"))
        if os.geteuid() == 0:
            options.arguments.append("--no-sandbox")  # Or Chromium refuses to start as root.
        with webdriver.Chrome(service=Service(driver), options=options) as session:
            yield session
