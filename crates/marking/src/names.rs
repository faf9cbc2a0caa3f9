//! What a file's path says of it.

/// The last part of a path.
pub fn file_name(path: &[u8]) -> &[u8] {
    path.rsplit(|&byte| byte == b'/').next().unwrap_or_default()
}

/// A library's name, without its folder, its version, or the hash that a wheel's copy has after a hyphen.
pub fn stem(path: &[u8]) -> &[u8] {
    let name = file_name(path);
    let is_suffix = |&index: &usize| matches!(&name[index..], b".so" | b".a" | [b'.', b's', b'o', b'.', ..]);
    let mut stem = &name[..(0..name.len()).find(is_suffix).unwrap_or(name.len())];
    let is_version = |part: &[u8]| part.iter().all(|byte| byte.is_ascii_digit() || *byte == b'.');
    let is_hash = |part: &[u8]| part.len() == 8 && part.iter().all(u8::is_ascii_hexdigit);
    while let Some(hyphen) = stem.iter().rposition(|&byte| byte == b'-')
        && (is_version(&stem[hyphen + 1..]) || is_hash(&stem[hyphen + 1..]))
    {
        stem = &stem[..hyphen];
    }
    // The system's loader.
    if stem == b"ld-linux-x86" { b"ld" } else { stem }
}

/// The installed Python package that a file belongs to, with the libraries that its wheel has brought.
pub fn python_package(path: &str) -> Option<&str> {
    let mut parts = path.split('/').skip_while(|part| !["site-packages", "dist-packages"].contains(part));
    parts.nth(1)?.split('.').next()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stem_has_no_version_hash_or_suffix() {
        for path in ["/lib/libz.so.1.2", "libz.so", "libz.a", "libz-1.2.so", "x.libs/libz-0352e75f.so.1"] {
            assert_eq!(stem(path.as_bytes()), b"libz");
        }
    }

    #[test]
    fn a_package_has_its_modules_and_its_wheels_libraries() {
        for file in ["a/b/c.cpython-311.so", "a.libs/libb.so", "a.cpython-311.so"] {
            assert_eq!(python_package(&format!("/venv/site-packages/{file}")), Some("a"));
        }
        assert_eq!(python_package("/home/a/b.so"), None);
    }
}
