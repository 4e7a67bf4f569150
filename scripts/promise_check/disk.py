"""Slow disks, full disks and power losses, for the processes whose writes preload.c records."""

import os
import random
import struct
from pathlib import Path

UNDO_HEADER = struct.Struct("<qqq")


class Disk:
    def __init__(self, name: str, data_directory: Path) -> None:
        self.state_directory, self.data_directory = Path(os.environ["DISK_STATE_ROOT"]) / name, data_directory

    def set_faults(
        self, sync_delay_ms: int = 0, is_full: bool = False, fails_syncs: bool = False, fatal_sync: int = 0
    ) -> None:
        """A positive `fatal_sync` kills the process instead of that sync, counted from this call."""
        with open(self.state_directory / "control", "r+b", buffering=0) as control_file:
            control_file.write(struct.pack("<qqqq", sync_delay_ms, is_full, fails_syncs, fatal_sync))

    def damage_files(self) -> list[str]:
        """Alters, truncates or deletes a few random files, and returns their names. The process must be stopped."""
        self.forget_writes()
        paths = [path for path in self.data_directory.rglob("*") if path.is_file() and path.stat().st_size]
        groups = {(path.parent, path.suffix): path for path in random.sample(paths, len(paths))}
        paths = random.sample(list(groups.values()), min(len(groups), random.randint(1, 4)))
        for path in paths:
            offset = random.randrange(path.stat().st_size)
            if random.random() < 0.2:
                path.unlink()
            elif random.random() < 0.2:
                os.truncate(path, offset)
            else:
                with open(path, "r+b") as file:
                    file.seek(offset)
                    file.write(random.choice((os.urandom(1), bytes(512))))
        return [str(path.relative_to(self.data_directory)) for path in paths]

    def forget_writes(self) -> None:
        """Makes the current files count as synced. The process must be stopped."""
        for path in self.state_directory.glob("*-*"):
            path.unlink()

    def drop_unsynced_writes(self) -> None:
        """Undoes the last unsynced writes of each file, and of some directories. The process must be stopped."""
        for undo_path in self.state_directory.glob("undo-*"):
            undo_writes(undo_path.with_name(undo_path.name.replace("undo", "dirty")), undo_path.read_bytes())
        entries: list[tuple[Path, Path]] = []
        for entries_path in self.state_directory.glob("entries-*"):
            directory_name, *lines = entries_path.read_text().splitlines()
            directory = Path(directory_name)
            is_same_directory = directory.exists() and entries_path.name == f"entries-{directory.stat().st_ino}"
            if is_same_directory and directory.is_relative_to(self.data_directory) and random.random() < 0.7:
                for path in filter(Path.is_file, list(directory.iterdir())):
                    path.unlink()
                for link_name, name in (line.split(" ", 1) for line in lines):
                    entries.append((self.state_directory / link_name, directory / name))
        # A rename between directories is atomic, so no file returns under a second name.
        inodes = {path.stat().st_ino for path in self.data_directory.rglob("*")}
        for link, path in entries:
            if link.stat().st_ino not in inodes:
                inodes.add(link.stat().st_ino)
                os.link(link, path)
        self.forget_writes()


def undo_writes(path: Path, undo_log: bytes) -> None:
    records, position = [], 0
    while position + UNDO_HEADER.size <= len(undo_log):
        file_size, offset, length = UNDO_HEADER.unpack_from(undo_log, position)
        position += UNDO_HEADER.size + length
        records.append((file_size, offset, undo_log[position - length : position]))
    kept_size = written_size = path.stat().st_size
    with open(path, "r+b", buffering=0) as file:
        for file_size, offset, content in reversed(records[random.choice((0, random.randint(0, len(records)))) :]):
            os.pwrite(file.fileno(), content, offset)
            written_size = path.stat().st_size
            kept_size = min(file_size, written_size)
            file.truncate(kept_size)
        # The last append that was undone may leave zeros, as when the size reaches the disk before the data.
        if random.random() < 0.3:
            file.truncate(random.randint(kept_size, written_size))
