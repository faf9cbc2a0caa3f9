"""What pip calls to install from this folder or from a git URL. maturin alone would pack the command without its library."""
import shutil
import subprocess
import tempfile
from pathlib import Path


def build_wheel(wheel_directory: str, config_settings: object = None, metadata_directory: object = None) -> str:
    with tempfile.TemporaryDirectory() as folder:
        subprocess.run(["make", "wheel", f"WHEELS={folder}"], check=True)
        [wheel] = Path(folder).iterdir()
        shutil.copy(wheel, wheel_directory)
        return wheel.name
