"""Sums up samples, and prints them as Markdown tables."""

import math
import statistics
from collections.abc import Sequence
from dataclasses import dataclass

from scipy import stats


@dataclass(frozen=True)
class Interval:
    """A mean with its 95% confidence interval."""

    mean: float
    low: float
    high: float

    @staticmethod
    def of(samples: Sequence[float]) -> "Interval":
        mean = statistics.fmean(samples)
        half = stats.t.ppf(0.975, len(samples) - 1) * stats.sem(samples)
        return Interval(mean, mean - half, mean + half)

    def __str__(self) -> str:
        return f"{self.mean:+.2%} ({self.low:+.2%} to {self.high:+.2%})"


def quantile(samples: Sequence[float], share: float) -> float:
    """By nearest rank, so it is always one of the samples."""
    return sorted(samples)[max(0, math.ceil(share * len(samples)) - 1)] if samples else math.nan


def median_and_range(samples: Sequence[float], digits: int = 1) -> str:
    form = f",.{digits}f"
    return f"{statistics.median(samples):{form}} ({min(samples):{form}} to {max(samples):{form}})"


def percent(hits: int, total: int) -> str:
    """Rounded down, so that 100% means all."""
    return f"{hits * 1000 // total / 10:g}%" if total else "-"


class Table:
    """Prints each row as it comes, since rows can be minutes apart."""

    def __init__(self, *headings: str) -> None:
        print()
        self.row(*headings)
        self.row(*["---"] * len(headings))

    def row(self, *cells: object) -> None:
        print("|", " | ".join(map(str, cells)), "|", flush=True)
