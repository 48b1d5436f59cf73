//! A disk's area on flash: a file in a folder that the node's disks share.
//!
//! Each file is named after the random identity of its area, which only its disk's superblock has.
//! So a disk finds its file at whatever path it is itself, and no file that has held a log is
//! written to by another. A new area begins as the *spare* of the disk's path, which holds nothing,
//! and becomes that again once the store has emptied it. See `journal/wiring-the-log-on-flash.md`.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use rustix::fs::{FallocateFlags, fallocate, fstatvfs};
use rustix::io::Errno;
use xxhash_rust::xxh3::xxh3_64;

use super::control::ControlFile;
use super::faulty::FaultyFile;
use super::file::{Access, DiskFile, sync_folder_of};
use super::threads::Threads;
use super::{Driver, OpenError, Profile, SECTOR_BYTES};
use crate::{Command, FLASH_OFFSET, Io, IoError, Sink};

/// No file is given room that would leave less, as puts fail once `state_dir` cannot be written.
const LEFT_FREE_BYTES: u64 = 256 << 20;

/// Every call on the folder may hang, so requests make theirs on threads that serve nothing else.
pub(super) struct Flash {
    area: Arc<Area>,
    threads: Threads,
}

struct Area {
    folder: PathBuf,
    spare: PathBuf,
    access: Access,
    /// With the fault layer, the whole folder obeys this, as one drive.
    control: Option<Arc<ControlFile>>,
    /// Never held during a call to the kernel.
    view: Mutex<View>,
    /// What was found for the last name. Held while files are opened, made or renamed.
    found: Mutex<Option<(Name, Option<Arc<AreaFile>>)>>,
}

#[derive(Default, Clone, Copy)]
struct View {
    name: Option<Name>,
    namings: u64,
    /// An area that holds nothing any more, and whose file has yet to become the spare.
    emptied: Option<Name>,
    /// The size of the spare, if it is ready.
    spare_bytes: u64,
    /// Whether the named file was found to be displaced, or of another size than is wanted.
    is_outdated: bool,
}

#[derive(Clone, Copy, PartialEq)]
struct Name {
    identity: u128,
    bytes: u64,
    /// Each opening looks afresh, as a drive may have been mounted or taken away since the last.
    naming: u64,
}

struct AreaFile {
    file: Arc<DiskFile>,
    faulty: Option<FaultyFile>,
}

impl AreaFile {
    fn execute(&self, command: &Command) -> Result<Bytes, IoError> {
        match &self.faulty {
            Some(faulty) => faulty.execute(command),
            None => self.file.execute(command),
        }
    }
}

impl Flash {
    /// For the disk at `disk`. It touches nothing yet.
    pub fn start(folder: &Path, disk: &Path, access: Access, faults: bool) -> io::Result<Self> {
        let area = Arc::new(Area {
            folder: folder.into(),
            spare: folder.join(format!("spare-{:016x}", xxh3_64(disk.as_os_str().as_bytes()))),
            access: match access {
                Access::Read => Access::Read,
                Access::Write { .. } => Access::Write { create_bytes: None },
            },
            control: faults.then(|| Arc::new(ControlFile::beside(folder))),
            view: Mutex::default(),
            found: Mutex::default(),
        });
        let shared = area.clone();
        Ok(Self { area, threads: Threads::start(move |command| shared.execute(command))? })
    }

    pub fn submit(&self, mut io: Io, sink: &Sink) {
        match &mut io.command {
            Command::Read { offset, .. } | Command::Write { offset, .. } => *offset -= FLASH_OFFSET,
            flush => *flush = Command::Flush,
        }
        self.threads.submit(io, sink);
    }

    pub fn name(&self, identity: u128, bytes: u64) {
        let mut view = self.area.view.lock();
        view.namings += 1;
        view.name = Some(Name { identity, bytes, naming: view.namings });
        view.is_outdated = false;
    }

    pub fn size_bytes(&self) -> u64 {
        let view = self.area.view.lock();
        view.name.map_or(view.spare_bytes, |name| name.bytes)
    }

    pub fn is_fit(&self) -> bool {
        let view = self.area.view.lock();
        view.name.map_or(view.spare_bytes > 0, |_| !view.is_outdated)
    }

    pub fn path(&self) -> Option<PathBuf> {
        self.area.view.lock().name.map(|name| self.area.path_of(name))
    }

    pub fn release(&self, is_emptied: bool) {
        let mut view = self.area.view.lock();
        view.emptied = view.name.take().filter(|_| is_emptied).or(view.emptied);
    }

    pub fn tend(&self, wanted_bytes: u64) -> Result<(), IoError> {
        let area = &self.area;
        let mut found = area.found.lock();
        let View { name, spare_bytes, .. } = *area.view.lock();
        let last = found.clone().and_then(|(name, file)| Some((name, file?)));
        if let Some(name) = name {
            let last = last.filter(|it| it.0 == name);
            // A spare was made before recovery named this area. A takeover has no file until it has used it.
            if last.is_some() && area.give_up_spare(name) {
                fs::remove_file(&area.spare).ok();
            }
            drop(found);
            let is_outdated = last.is_some_and(|(_, it)| {
                !it.file.is_in_place() || size_of_file(&area.path_of(name)) != wanted_bytes
            });
            let mut view = area.view.lock();
            view.is_outdated |= is_outdated && view.name == Some(name);
            return Ok(());
        }
        *found = None;
        let emptied = area.view.lock().emptied.take();
        // What has been put at its path since is not known to be empty.
        if let Some((name, _)) = last.filter(|it| Some(it.0) == emptied && it.1.file.is_in_place())
        {
            fs::rename(area.path_of(name), &area.spare)?;
        }
        let outcome = match wanted_bytes {
            0 => fs::remove_file(&area.spare).or(Ok(())),
            _ if [spare_bytes, size_of_file(&area.spare)] == [wanted_bytes; 2] => Ok(()),
            _ => area.prepare_spare(wanted_bytes),
        };
        area.view.lock().spare_bytes = if outcome.is_ok() { wanted_bytes } else { 0 };
        outcome
    }
}

impl Area {
    /// Whether it did, which it does only while the area has this `name`.
    fn give_up_spare(&self, name: Name) -> bool {
        let mut view = self.view.lock();
        (view.name == Some(name)).then(|| view.spare_bytes = 0).is_some()
    }

    fn path_of(&self, name: Name) -> PathBuf {
        self.folder.join(format!("log-{:032x}", name.identity))
    }

    /// A file that is missing or cut short reads as zeros, so that the store finds no label. That
    /// tells it from one that fails, and may yet recover.
    fn execute(&self, command: &Command) -> Result<Bytes, IoError> {
        let unnamed = || IoError("the disk has no area on flash".into());
        let name = self.view.lock().name.ok_or_else(unnamed)?;
        let outcome = match (self.find(name, matches!(command, Command::Write { .. })), command) {
            (Ok(Some(file)), _) => file.execute(command),
            (Ok(None), &Command::Read { len, .. }) => Ok(vec![0; len].into()),
            (Ok(None), _) => Ok(Bytes::new()),
            (Err(error), _) => Err(error),
        };
        outcome.map_err(|error| IoError(format!("{}: {error}", self.folder.display())).of_flash())
    }

    /// The first write to an area that has no file is that of a takeover.
    fn find(&self, name: Name, is_for_writing: bool) -> Result<Option<Arc<AreaFile>>, IoError> {
        let mut found = self.found.lock();
        let known = found.as_ref().filter(|it| it.0 == name).map(|it| it.1.clone());
        if let Some(file) = known.filter(|file| file.is_some() || !is_for_writing) {
            return Ok(file);
        }
        *found = None;
        let (path, spare_bytes) = (self.path_of(name), self.view.lock().spare_bytes);
        if is_for_writing && spare_bytes >= name.bytes && !path.try_exists()? {
            self.prepare_spare(spare_bytes)?;
            fs::rename(&self.spare, &path)?;
            self.view.lock().spare_bytes = 0;
            sync_folder_of(&path)?;
        }
        let file = self.open(&path)?.filter(|it| it.file.size_bytes() >= name.bytes).map(Arc::new);
        if file.is_none() && is_for_writing {
            return Err(IoError("its file has gone".into()));
        }
        *found = Some((name, file.clone()));
        Ok(file)
    }

    fn open(&self, path: &Path) -> Result<Option<AreaFile>, IoError> {
        let file = match DiskFile::open(path, self.access) {
            Ok(file) => Arc::new(file),
            Err(OpenError::Missing(_)) => return Ok(None),
            Err(error) => return Err(IoError(error.to_string())),
        };
        let faulty = |control| FaultyFile::new(file.clone(), control, Profile::Native);
        Ok(Some(AreaFile { faulty: self.control.clone().map(faulty), file }))
    }

    /// The folder is not made: it may be on a drive that is not mounted. A drive that takes no
    /// writes fails here, and not under a store, which it would stop.
    fn prepare_spare(&self, size_bytes: u64) -> Result<(), IoError> {
        // A child process that is starting shares every descriptor, so closing need not unlock.
        let allocated = allocate(&self.spare, size_bytes)?;
        allocated.sync_all()?;
        allocated.unlock()?;
        let spare = self.open(&self.spare)?.ok_or(io::Error::from(ErrorKind::NotFound))?;
        spare.execute(&Command::Write { offset: 0, data: vec![0; SECTOR_BYTES].into() })?;
        spare.execute(&Command::Flush)?;
        Ok(spare.file.unlock()?)
    }
}

fn size_of_file(path: &Path) -> u64 {
    path.metadata().map_or(0, |it| it.len())
}

/// Makes or resizes the file at `path`, and takes all of its room now, so that the file system does
/// not fill up later. The file is locked until it is dropped. Its folder is not made.
pub fn allocate(path: &Path, size_bytes: u64) -> io::Result<File> {
    if path.metadata().is_ok_and(|it| !it.is_file()) {
        return Err(io::Error::other("it is not a file; remove it"));
    }
    let file = File::options().write(true).create(true).truncate(false).mode(0o600).open(path)?;
    file.try_lock().map_err(|_| io::Error::other("it is in use; give each node its own folder"))?;
    if file.metadata()?.len() > size_bytes {
        file.set_len(size_bytes)?;
    }
    let needed_bytes = size_bytes.saturating_sub(file.metadata()?.blocks() * 512);
    let room = fstatvfs(&file)?;
    if needed_bytes > (room.f_bavail * room.f_frsize).saturating_sub(LEFT_FREE_BYTES) {
        let problem = "it would leave less than 256 MiB free; make room, or give it a smaller size";
        return Err(io::Error::other(problem));
    }
    match fallocate(&file, FallocateFlags::empty(), 0, size_bytes) {
        Err(Errno::OPNOTSUPP) => file.set_len(size_bytes)?,
        outcome => outcome?,
    }
    Ok(file)
}
