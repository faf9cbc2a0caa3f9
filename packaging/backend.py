"""What `pip install` calls to build from source: maturin, once `make` has laid out the files that go beside the command."""

from __future__ import annotations

import subprocess
from collections.abc import Mapping

import maturin  # type: ignore[import-untyped]


def build_wheel(
    wheel_directory: str,
    config_settings: Mapping[str, object] | None = None,
    metadata_directory: str | None = None,
) -> str:
    subprocess.run(["make", "wheel-data"], check=True)
    return str(maturin.build_wheel(wheel_directory, config_settings, metadata_directory))
