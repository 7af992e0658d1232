//! The executables that a node keeps in its folder, so that its jobs outlast an upgrade.

use ebbtide_protocol::{Build, stored};
use std::fs::{self, File};
use std::io;
use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::Arc;

/// Through /proc, so that it is this very build even if the file has been replaced.
const OWN: &str = "/proc/self/exe";
// Gains the room of one executable in each node's folder. Off, since an upgrade then sends the node's
// jobs elsewhere, or back to their inputs. Set it for a cluster that will never be upgraded. See
// journal/rolling-upgrades.md.
const KEEP_NONE: &str = "EBBTIDE_KEEP_NO_BUILDS";
/// A disk with less room than so many copies has better uses for it.
const ROOM_TO_SPARE: u64 = 16;

#[derive(Clone)]
pub struct Builds {
    own: Build,
    /// They are held open, so that the node has them for as long as it says so.
    kept: Vec<(Build, PathBuf, Arc<File>)>,
}

impl Builds {
    pub fn only(own: Build) -> Self {
        Self { own, kept: Vec::new() }
    }

    /// Finds those that earlier nodes have left in `folder`, and leaves its own there.
    pub fn keep_in(folder: PathBuf, own: Build) -> Self {
        let mut builds = Self::only(own);
        if std::env::var_os(KEEP_NONE).is_some() {
            return builds;
        }
        let mine = folder.join(format!("{:08x}", own.id));
        for path in fs::read_dir(&folder).into_iter().flatten().flatten().map(|it| it.path()) {
            match identify(&path) {
                _ if path.extension().is_some() => _ = fs::remove_file(path),
                Ok((build, _)) if path == mine && build == own => {}
                Ok((build, file)) if build.id != own.id && path != mine => {
                    if stored::is_spoken(build.version) {
                        builds.kept.push((build, path, file.into()));
                    } else {
                        _ = fs::remove_file(path);
                    }
                }
                Err(error) if path != mine => {
                    tracing::warn!(event = "kept_build_unusable", path = %path.display(), %error);
                }
                // A link is changed by whoever writes over the installed command.
                _ => _ = fs::remove_file(path),
            }
        }
        if !mine.exists() && link(&mine).is_err() {
            std::thread::spawn(move || {
                _ = copy(&mine)
                    .inspect_err(|error| tracing::warn!(event = "build_not_kept", %error));
            });
        }
        builds
    }

    pub fn all(&self) -> Vec<Build> {
        [self.own].into_iter().chain(self.kept.iter().map(|kept| kept.0)).collect()
    }

    /// Gives its executable, and the version that it speaks.
    pub fn find(&self, id: u32) -> io::Result<(PathBuf, u32)> {
        let kept = self.kept.iter().find(|kept| kept.0.id == id);
        let kept = kept.map(|(build, _, file)| (path_of(file), build.version));
        let own = (id == self.own.id).then(|| (OWN.into(), self.own.version));
        own.or(kept).ok_or_else(|| io::Error::other("this node lacks the job's build"))
    }

    pub fn forget(&self, id: u32) {
        for (_, path, _) in self.kept.iter().filter(|kept| kept.0.id == id) {
            let path = path.clone();
            tokio::task::spawn_blocking(|| fs::remove_file(path));
        }
    }
}

/// Asking it also shows that it runs from there.
fn identify(path: &Path) -> io::Result<(Build, File)> {
    let file = File::open(path)?;
    let said = Command::new(path_of(&file)).arg("which-build").stdin(Stdio::null()).output()?;
    Ok((serde_json::from_slice(&said.stdout)?, file))
}

fn path_of(file: &File) -> PathBuf {
    format!("/proc/self/fd/{}", file.as_raw_fd()).into()
}

fn link(to: &Path) -> io::Result<()> {
    use rustix::fs::{AtFlags, CWD, linkat};
    fs::create_dir_all(to.parent().expect("it is in a folder"))?;
    Ok(linkat(CWD, OWN, CWD, to, AtFlags::SYMLINK_FOLLOW)?)
}

fn copy(to: &Path) -> io::Result<()> {
    let (partial, folder) = (to.with_extension("partial"), to.parent().expect("it is in a folder"));
    if ebbtide_contract::free_disk(folder) < ROOM_TO_SPARE * fs::metadata(OWN)?.len() {
        return Err(io::ErrorKind::StorageFull.into());
    }
    fs::copy(OWN, &partial)?;
    File::open(&partial)?.sync_all()?;
    fs::rename(partial, to)?;
    File::open(folder)?.sync_all()
}
