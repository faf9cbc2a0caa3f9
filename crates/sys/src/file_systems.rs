//! The one table of kinds of file system, and what may be relied on of each. Of a kind that is not here, nothing is.

use libc::c_long;

/// Who else uses a file system, and how.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    /// It has files, and only one kernel uses it.
    Local,
    /// It shows a kernel's own state.
    Kernels,
    /// All machines share it, and it keeps their caches in agreement.
    Cluster,
    /// All share it, each with a cache of its own. Its server turns away a machine that it has given up.
    Fenced {
        /// Whether it is known to keep modes, times and inodes as POSIX says.
        is_posix: bool,
    },
    /// The same, but its server takes a machine's calls whenever they come.
    Unfenced {
        /// Likewise.
        is_posix: bool,
    },
    /// A program serves it, which may or may not serve other machines.
    Fuse,
    /// Any other.
    Unknown,
}

/// Each with the `f_type` that `statfs` gives, and its names in `/proc/self/mountinfo`.
const TABLE: &[(c_long, &[&str], Kind)] = &[
    (libc::EXT4_SUPER_MAGIC, &["ext2", "ext3", "ext4"], Kind::Local),
    (libc::XFS_SUPER_MAGIC, &["xfs"], Kind::Local),
    (libc::BTRFS_SUPER_MAGIC, &["btrfs"], Kind::Local),
    (0x2fc1_2fc1, &["zfs"], Kind::Local),
    (libc::TMPFS_MAGIC, &["tmpfs"], Kind::Local),
    (0x8584_58f6, &["ramfs"], Kind::Local),
    (libc::OVERLAYFS_SUPER_MAGIC, &["overlay"], Kind::Local),
    (libc::HUGETLBFS_MAGIC, &["hugetlbfs"], Kind::Kernels),
    (libc::PROC_SUPER_MAGIC, &["proc"], Kind::Kernels),
    (libc::SYSFS_MAGIC, &["sysfs"], Kind::Kernels),
    (libc::CGROUP_SUPER_MAGIC, &["cgroup"], Kind::Kernels),
    (libc::CGROUP2_SUPER_MAGIC, &["cgroup2"], Kind::Kernels),
    (libc::DEVPTS_SUPER_MAGIC, &["devpts"], Kind::Kernels),
    (libc::DEBUGFS_MAGIC, &["debugfs"], Kind::Kernels),
    (libc::TRACEFS_MAGIC, &["tracefs"], Kind::Kernels),
    (libc::SECURITYFS_MAGIC, &["securityfs"], Kind::Kernels),
    (libc::AUTOFS_SUPER_MAGIC, &["autofs"], Kind::Kernels),
    (libc::NSFS_MAGIC, &["nsfs"], Kind::Kernels),
    (0x1980_0202, &["mqueue"], Kind::Kernels),
    (0x0904_1934, &["anon_inodefs"], Kind::Kernels),
    (0x5049_4446, &["pidfs"], Kind::Kernels),
    (0x0bd0_0bd0, &["lustre"], Kind::Cluster),
    (0x4750_4653, &["gpfs"], Kind::Cluster),
    (0x0116_1970, &["gfs2"], Kind::Cluster),
    (libc::OCFS2_SUPER_MAGIC, &["ocfs2"], Kind::Cluster),
    (0x00c3_6400, &["ceph"], Kind::Fenced { is_posix: true }),
    (0x1983_0326, &["beegfs"], Kind::Fenced { is_posix: true }),
    (0xaad7_aaea, &["panfs"], Kind::Fenced { is_posix: false }),
    (0x1803_1977, &["wekafs"], Kind::Fenced { is_posix: false }),
    (libc::NFS_SUPER_MAGIC, &["nfs", "nfs4"], Kind::Unfenced { is_posix: true }),
    (0xff53_4d42, &["cifs"], Kind::Unfenced { is_posix: false }),
    (0xfe53_4d42, &["smb3"], Kind::Unfenced { is_posix: false }),
    (libc::FUSE_SUPER_MAGIC, &["fuse"], Kind::Fuse),
];

impl Kind {
    /// By the `f_type` that `statfs` gives.
    pub fn of(number: c_long) -> Self {
        TABLE.iter().find(|it| it.0 == number).map_or(Self::Unknown, |it| it.2)
    }

    /// By its name in `/proc/self/mountinfo`, where a subtype may follow a dot.
    pub fn named(name: &[u8]) -> Self {
        let name = name.split(|&byte| byte == b'.').next();
        TABLE
            .iter()
            .find(|it| it.1.iter().any(|it| Some(it.as_bytes()) == name))
            .map_or(Self::Unknown, |it| it.2)
    }

    /// Whether every machine sees it alike.
    pub fn is_shared(self) -> bool {
        matches!(self, Self::Cluster | Self::Fenced { .. } | Self::Unfenced { .. })
    }

    /// Whether no machine's cache of it can be out of date.
    pub fn is_coherent(self) -> bool {
        matches!(self, Self::Local | Self::Kernels | Self::Cluster)
    }

    /// Whether it is known to keep modes, times and inodes as POSIX says.
    pub fn is_posix(self) -> bool {
        matches!(
            self,
            Self::Local | Self::Cluster | Self::Fenced { is_posix: true } | Self::Unfenced { is_posix: true }
        )
    }

    /// Whether it takes a machine's calls whenever they come. Such a server has all of a file once that is closed.
    pub fn takes_late_writes(self) -> bool {
        matches!(self, Self::Unfenced { .. } | Self::Fuse)
    }
}

#[test]
fn a_number_and_its_names_give_one_kind() {
    for &(number, names, kind) in TABLE {
        assert_eq!(Kind::of(number), kind);
        assert!(names.iter().all(|name| Kind::named(name.as_bytes()) == kind), "{names:?}");
    }
    assert_eq!([&b"fuse.sshfs"[..], b"fuseblk"].map(Kind::named), [Kind::Fuse, Kind::Unknown]);
    assert!(Kind::named(b"gfs2").is_shared());
}
