//! A backup's folder: a file for each result, named by its hash, the cluster's keys, and a catalogue.
//!
//! The catalogue is replaced in one step, after all that it lists has been synced, and before
//! anything is deleted. So an interrupted backup leaves the one before it whole.
//!
//! A file is deleted only if some catalogue says whose it is, and that job's result has been removed.
//! So a backup first notes the files that an interruption could leave unlisted.

use ebbtide_controller::ledger::Catalogue;
use ebbtide_persist::Verdict;
use ebbtide_protocol::credentials::{Credentials, FILE_NAME};
use ebbtide_protocol::local::durable;
use ebbtide_protocol::{At, Error, PART_BYTES, Result, stored};
use ebbtide_store::Hash;
use std::collections::BTreeSet;
use std::fmt;
use std::fs::{self, File, TryLockError};
use std::io::{self, Read};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use tempfile::NamedTempFile;

/// It marks the folder as a backup's, and is locked beside the folder, whose own lock other machines
/// may not see.
const MARK: &str = "ebbtide-backup";
/// Written in this order, so the first that is whole is the newest.
const CATALOGUES: [&str; 2] = ["catalogue", "catalogue.copy"];
/// Lists the files that a backup is about to fetch or delete.
const INTENT: &str = "intent";
const RESULTS: &str = "results";
/// Is there from the start of a backup until its catalogue is written.
const UNFINISHED: &str = "unfinished";

pub struct Folder {
    path: PathBuf,
    /// That of its cluster, which may still go back to the last release. It is written in no other.
    version: u32,
    _locks: Vec<File>,
}

impl fmt::Display for Folder {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.path.display().fmt(f)
    }
}

impl Folder {
    pub fn to_write(path: &Path, version: u32) -> Result<Self> {
        let name = path.display();
        durable::create_folder(path).at(&name)?;
        // A disk's top folder has this from the start.
        let mut entries = path.read_dir().at(&name)?.flatten();
        if entries.any(|entry| entry.file_name() != "lost+found") && !path.join(MARK).exists() {
            return Err(Error::Rejected(format!("{name} is neither empty nor a backup")));
        }
        let own = File::open(path).at(&name)?;
        check_lock(path, own.try_lock())?;
        if is_linked(&path.join(MARK)) {
            durable::write(&path.join(MARK), &[]).at(&name)?;
        }
        let lock = File::options().create(true).append(true).open(path.join(MARK)).at(&name)?;
        check_lock(path, lock.try_lock())?;
        Ok(Self { path: path.into(), version, _locks: vec![own, lock] })
    }

    /// It may be on a disk that cannot be written.
    pub fn to_read(path: &Path) -> Result<Self> {
        path.read_dir().at(path.display())?;
        let mark = Some(path.join(MARK)).filter(|mark| !is_linked(mark));
        let locked = mark.iter().map(PathBuf::as_path).chain([path]);
        let locks = Vec::from_iter(locked.flat_map(File::open));
        locks.iter().try_for_each(|lock| check_lock(path, lock.try_lock_shared()))?;
        Ok(Self { path: path.into(), version: stored::version(), _locks: locks })
    }

    /// The newest copy that is whole, and what is wrong with the others.
    pub fn catalogue(&self) -> Result<(Option<Catalogue>, Vec<String>)> {
        let (mut whole, mut faults, mut doubt) = (None, Vec::new(), None);
        for name in CATALOGUES {
            match self.read(name) {
                Ok(catalogue) => whole = whole.or(catalogue),
                Err(error) => {
                    let fault = format!("cannot read `{name}` in {self}: {error}");
                    doubt =
                        doubt.or((Verdict::of(&error) != Verdict::Damaged).then(|| fault.clone()));
                    faults.push(fault);
                }
            }
        }
        doubt.filter(|_| whole.is_none()).map_or(Ok((whole, faults)), |it| Err(Error::Rejected(it)))
    }

    /// That of a backup which was interrupted. Without it, its files merely stay.
    pub fn intent(&self) -> Option<Catalogue> {
        self.read(INTENT).ok()?
    }

    fn read(&self, name: &str) -> io::Result<Option<Catalogue>> {
        match fs::read(self.path.join(name)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            bytes => stored::unseal(&bytes?).map(Some),
        }
    }

    pub fn keys(&self) -> Result<Hash> {
        Credentials::read(&self.path)?.fingerprint()
    }

    pub fn is_unfinished(&self) -> bool {
        self.path.join(UNFINISHED).exists()
    }

    pub fn result(&self, hash: Hash) -> PathBuf {
        self.path.join(RESULTS).join(hash.to_string())
    }

    pub fn results(&self) -> Result<BTreeSet<Hash>> {
        let files = match self.path.join(RESULTS).read_dir() {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(BTreeSet::new()),
            files => files.at(self)?,
        };
        Ok(files.filter_map(|file| file.ok()?.file_name().to_str()?.parse().ok()).collect())
    }

    pub fn begin(&self, intent: &Catalogue) -> Result<()> {
        for part in [UNFINISHED, RESULTS] {
            durable::create_folder(&self.path.join(part)).at(self)?;
        }
        let mut staged = self.path.join(UNFINISHED).read_dir().at(self)?;
        staged.try_for_each(|file| fs::remove_file(file?.path())).at(self)?;
        let sealed = stored::seal_in(self.version, intent).at(self)?;
        durable::write(&self.path.join(INTENT), &sealed).at(self)
    }

    /// A file that is to become a result's.
    pub fn stage(&self) -> Result<NamedTempFile> {
        NamedTempFile::new_in(self.path.join(UNFINISHED)).at(self)
    }

    /// Deletes those of the `outdated` files that are not listed. Gives how many others are not listed.
    pub fn finish(
        &self,
        catalogue: &Catalogue,
        keys: &Credentials,
        outdated: &BTreeSet<Hash>,
    ) -> Result<usize> {
        File::open(self.path.join(RESULTS)).and_then(|names| names.sync_all()).at(self)?;
        keys.write(&self.path.join(FILE_NAME))?;
        let sealed = stored::seal_in(self.version, catalogue).at(self)?;
        for name in CATALOGUES {
            durable::write(&self.path.join(name), &sealed).at(self)?;
        }
        fs::remove_dir_all(self.path.join(UNFINISHED)).at(self)?;
        let listed = catalogue.receipts.values().map(|receipt| receipt.result.hash).collect();
        let unlisted = &self.results()? - &listed;
        for &hash in unlisted.intersection(outdated) {
            fs::remove_file(self.result(hash)).at(self)?;
        }
        fs::remove_file(self.path.join(INTENT)).at(self)?;
        Ok(unlisted.difference(outdated).count())
    }
}

/// Whether `cp -al` has made it another folder's file too.
fn is_linked(mark: &Path) -> bool {
    mark.metadata().is_ok_and(|it| it.nlink() > 1)
}

fn check_lock(path: &Path, locked: Result<(), TryLockError>) -> Result<()> {
    match locked {
        Err(TryLockError::WouldBlock) => Err(Error::Rejected(format!(
            "another `backup` or `restore` is using {}",
            path.display()
        ))),
        locked => locked.at(format_args!("cannot lock {}", path.display())),
    }
}

/// Reads a result's file, and gives the hashes of its parts if it is whole.
pub fn verify(file: &Path, hash: Hash) -> io::Result<Vec<Hash>> {
    let (file, mut whole) = (File::open(file)?, blake3::Hasher::new());
    let (mut part, mut parts) = (Vec::new(), Vec::new());
    while (&file).take(PART_BYTES).read_to_end(&mut part)? > 0 {
        whole.update(&part);
        parts.push(Hash::of(&part));
        part.clear();
    }
    let is_whole = Hash(whole.finalize().into()) == hash;
    is_whole.then_some(parts).ok_or_else(|| ebbtide_persist::damaged("its checksum is wrong"))
}
