"""`ebbtide web`, and a real browser on its link."""

import json
import os
from contextlib import contextmanager

from harness import eventually, finish, start
from manual import program
from selenium.webdriver import Chrome, ChromeOptions, ChromeService

FLAGS = [
    *("--headless", "--disable-gpu", "--disable-quic", "--no-first-run", "--no-proxy-server"),
    *("--disable-background-networking", "--disable-component-update", "--disable-sync"),
    "--disable-dev-shm-usage",
]


@contextmanager
def link(**where):
    process = start("web", json=True, **where)
    try:
        line = process.stdout.readline()
        assert line, process.stderr.read()
        yield json.loads(line)["link"]
    finally:
        process.terminate()
        finish(process)


class Browser:
    def __init__(self, profile):
        options = ChromeOptions()
        options.binary_location = program("chromium")
        # Chromium does not start as root with its sandbox.
        for flag in [*FLAGS, f"--user-data-dir={profile}"] + ["--no-sandbox"] * (os.geteuid() == 0):
            options.add_argument(flag)
        options.set_capability("goog:loggingPrefs", {"browser": "ALL"})
        self.driver = Chrome(options, ChromeService(program("chromedriver")))
        self.run = self.driver.execute_script
        self.resize(1200)

    def resize(self, width, height=900):
        screen = {"width": width, "height": height, "deviceScaleFactor": 1, "mobile": False}
        self.driver.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", screen)

    def open(self, url):
        self.driver.get("about:blank")
        self.complaints()
        self.driver.get(url)

    def texts(self, selector):
        script = "return [...document.querySelectorAll(arguments[0])].map(node => node.textContent)"
        return self.run(script, selector)

    def sees(self, text, within="main"):
        eventually(lambda: any(text in found for found in self.texts(within)), f"{text!r}")

    def counts(self, selector, number):
        eventually(lambda: len(self.texts(selector)) == number, f"{number} of {selector}")

    def find(self, selector):
        return eventually(lambda: self.driver.find_elements("css selector", selector), selector)[0]

    def click(self, text):
        path = f"//*[self::a or self::button][starts-with(., '{text}')]"
        eventually(lambda: self.driver.find_elements("xpath", path), text)[0].click()

    def complaints(self):
        """What the console has got since the last call."""
        return [entry["message"] for entry in self.driver.get_log("browser")]

    def fits_a_phone(self, change=""):
        """`change` is a script that runs first, before the page can be drawn again."""
        self.resize(360)
        width = "return document.documentElement.scrollWidth <= innerWidth"
        fits = self.run(change + width)
        self.resize(1200)
        return fits
