//! Real files, under every way of driving them.

#![cfg(test)]

use std::collections::BTreeSet;
use std::fs::File;
use std::io::IoSliceMut;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::PathBuf;
use std::process::Output;
use std::ptr::null_mut;
use std::sync::{Arc, LazyLock, mpsc};
use std::time::{Duration, Instant};

use bytes::Bytes;
use cairn_disk::{
    Activity, Command, Completion, Control, Device, Disk, FLASH_OFFSET, Faults, Interface, Io,
    IoError, IoId, OpenError, Options, Priority, Profile, SECTOR_BYTES, Sink, open,
    open_with_flash,
};
use rustix::io::{Errno, ReadWriteFlags, preadv2};
use rustix::mm::{MapFlags, ProtFlags, mmap, munmap};
use seccompiler::{
    BpfProgram, SeccompAction, SeccompCmpArgLen, SeccompCmpOp, SeccompCondition, SeccompFilter,
    SeccompRule,
};

const SECTORS: usize = 2048;
const FLASH: usize = FLASH_OFFSET as usize / SECTOR_BYTES;
const FLASH_BYTES: u64 = 1 << 20;
const PLAIN: Options = Options {
    create_bytes: Some((SECTORS * SECTOR_BYTES) as u64),
    faults: false,
    profile: Profile::Native,
    interface: Interface::Auto,
};
const FAULTY: Options = Options { faults: true, ..PLAIN };
const HDD: Options = Options { profile: Profile::Hdd, ..PLAIN };
const EVERY_KIND: [Options; 6] = [
    PLAIN,
    Options { interface: Interface::Threads, ..PLAIN },
    FAULTY,
    HDD,
    Options { profile: Profile::HddWriteThrough, ..PLAIN },
    Options { faults: true, ..HDD },
];

struct Scratch {
    _folder: tempfile::TempDir,
    path: PathBuf,
    disk: Arc<Disk>,
}

impl Scratch {
    fn new(options: &Options) -> Self {
        let folder = new_folder();
        let path = folder.path().join("disk");
        Self { disk: open(&path, options).unwrap(), path, _folder: folder }
    }

    /// Its flash area, which has the identity 1, is in the same folder.
    fn with_flash(options: &Options) -> Self {
        let folder = new_folder();
        let path = folder.path().join("disk");
        let disk = open_with_flash(&path, folder.path(), options).unwrap();
        disk.tend_flash(FLASH_BYTES).unwrap();
        disk.name_flash(1, FLASH_BYTES);
        Self { disk, path, _folder: folder }
    }

    fn submit(&self, commands: impl IntoIterator<Item = Command>) -> mpsc::Receiver<Completion> {
        let (sender, completions) = mpsc::channel();
        let sink: Sink = Arc::new(move |completion| sender.send(completion).unwrap());
        for (id, command) in (0..).map(IoId).zip(commands) {
            let priority = if id.0 % 3 == 2 { Priority::Background } else { Priority::Foreground };
            self.disk.submit(Io { id, command, priority, activity: Activity::Get }, &sink);
        }
        completions
    }

    fn run_all(&self, commands: impl IntoIterator<Item = Command>) -> Vec<Bytes> {
        let mut completions: Vec<_> = self.submit(commands).iter().collect();
        completions.sort_by_key(|completion| completion.id);
        completions.into_iter().map(|completion| completion.result.unwrap()).collect()
    }

    fn run(&self, command: Command) -> Result<Bytes, IoError> {
        self.submit([command]).recv().unwrap().result
    }

    fn control(&self, slowdown: u32, faults: Faults) {
        Control { slowdown, faults }.apply_to(&self.path).unwrap();
        // By now the last reading is stale, so the next request reads the file again.
        std::thread::sleep(Duration::from_millis(100));
    }

    /// What a SIGKILL would leave now.
    fn file_start(&self, sectors: usize) -> Vec<u8> {
        let mut bytes = vec![0; sectors * SECTOR_BYTES];
        std::fs::File::open(&self.path).unwrap().read_exact_at(&mut bytes, 0).unwrap();
        bytes
    }
}

fn filled(fill: usize) -> Vec<u8> {
    vec![fill as u8; SECTOR_BYTES]
}

fn write(sector: usize, fill: usize) -> Command {
    Command::Write { offset: (sector * SECTOR_BYTES) as u64, data: filled(fill).into() }
}

fn read(sector: usize) -> Command {
    Command::Read { offset: (sector * SECTOR_BYTES) as u64, len: SECTOR_BYTES }
}

#[test]
fn more_requests_than_fit_in_flight_each_complete_once_with_the_right_bytes() {
    for options in EVERY_KIND {
        let scratch = Scratch::new(&options);
        let count = if options.profile == Profile::Native { 600 } else { 12 };
        let expected: Vec<_> = (0..count).map(filled).collect();
        assert_eq!(scratch.run_all((0..count).map(|at| write(at, at))).len(), count);
        assert_eq!(scratch.run_all((0..count).map(read)), expected, "{options:?}");
        let (began, rest) = (Instant::now(), Duration::from_millis(5));
        scratch.run_all([Command::Yield(Duration::ZERO), Command::Yield(rest), Command::Flush]);
        assert!(began.elapsed() >= rest, "{options:?}");
        assert!(scratch.file_start(count) == expected.concat(), "{options:?}");
    }
}

#[test]
fn offsets_are_not_cut_to_32_bits_of_bytes_or_of_sectors() {
    for options in EVERY_KIND {
        let scratch = Scratch::new(&Options { create_bytes: Some(3 << 40), ..options });
        let sectors = [1, (4 << 30) / SECTOR_BYTES + 1, (2 << 40) / SECTOR_BYTES + 1];
        scratch.run_all((1..).zip(sectors).map(|(fill, sector)| write(sector, fill)));
        scratch.run_all([Command::Flush]);
        assert_eq!(scratch.run_all(sectors.map(read)), [1, 2, 3].map(filled), "{options:?}");
    }
}

/// Runs `work` on a thread for which the kernel fails every `fsync` and `fdatasync`, as it does
/// for all the threads that this one starts.
fn with_failing_syncs(work: impl FnOnce() + Send) {
    with_failing([libc::SYS_fsync, libc::SYS_fdatasync].map(|call| (call, Vec::new())), work);
}

/// The same for any system calls, each if one of its rules applies or it has none.
fn with_failing<const N: usize>(calls: [(i64, Vec<SeccompRule>); N], work: impl FnOnce() + Send) {
    // Its child must not inherit the filter.
    LazyLock::force(&ON_RAMFS);
    let (others, these) = (SeccompAction::Allow, SeccompAction::Errno(libc::EIO as u32));
    let processor = std::env::consts::ARCH.try_into().unwrap();
    let filter = SeccompFilter::new(calls.into(), others, these, processor).unwrap();
    let filter = BpfProgram::try_from(filter).unwrap();
    std::thread::scope(|scope| {
        scope.spawn(|| {
            seccompiler::apply_filter(&filter).unwrap();
            work();
        });
    });
}

#[test]
fn a_file_has_not_left_its_path_just_because_that_cannot_be_looked_at() {
    let Scratch { path, disk, _folder } = Scratch::new(&PLAIN);
    let path_is_given = SeccompCondition::new(
        0,
        SeccompCmpArgLen::Dword,
        SeccompCmpOp::Eq,
        libc::AT_FDCWD as u32 as u64,
    );
    let rule = SeccompRule::new(vec![path_is_given.unwrap()]).unwrap();
    let expect_when_blind = |is_in_place| {
        let calls = [libc::SYS_statx, libc::SYS_newfstatat].map(|it| (it, vec![rule.clone()]));
        with_failing(calls, || {
            assert!(path.metadata().is_err());
            assert_eq!(disk.is_in_place(), is_in_place);
        });
    };
    expect_when_blind(true);
    std::fs::remove_file(&path).unwrap();
    expect_when_blind(false);
    assert!(!disk.is_in_place());
}

/// Runs `work` as if no file system had direct I/O.
fn with_buffered_io(work: impl FnOnce() + Send) {
    let sets_flags =
        SeccompCondition::new(1, SeccompCmpArgLen::Dword, SeccompCmpOp::Eq, libc::F_SETFL as u64);
    let rule = SeccompRule::new(vec![sets_flags.unwrap()]).unwrap();
    with_failing([(libc::SYS_fcntl, vec![rule])], work);
}

/// A read that must not wait cannot tell: it starts to fetch the page, and may then find it there.
#[expect(unsafe_code, reason = "`mincore` has no safe wrapper")]
fn is_first_page_cached(file: &File) -> bool {
    let mut state = 0;
    // SAFETY: the mapping is new, is never read, and is one page long, for which `state` has room.
    unsafe {
        let page = mmap(null_mut(), 1, ProtFlags::READ, MapFlags::SHARED, file, 0).unwrap();
        assert_eq!(libc::mincore(page, 1, &raw mut state), 0);
        munmap(page, 1).unwrap();
    }
    state & 1 == 1
}

/// The store tells a bad sector from a failing drive by reading another place, and learns nothing if
/// the page cache answers. Here a read fails because the file has been cut short.
#[test]
fn a_read_that_fails_drops_the_cached_pages_of_a_buffered_file() {
    for interface in [Interface::Auto, Interface::Threads] {
        with_buffered_io(|| {
            // The usual folder may be in memory, where there is nothing but the cache.
            let _folder = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
            let path = _folder.path().join("disk");
            let disk = open(&path, &Options { interface, ..PLAIN }).unwrap();
            assert!(disk.description().contains("buffered"), "{disk:?}");
            let file = File::options().read(true).write(true).open(&path).unwrap();
            let scratch = Scratch { _folder, path, disk };
            file.set_len((SECTORS / 2 * SECTOR_BYTES) as u64).unwrap();
            scratch.run(write(0, 1)).unwrap();
            scratch.run(Command::Flush).unwrap();
            let probe = preadv2(&file, &mut [IoSliceMut::new(&mut [0])], 0, ReadWriteFlags::NOWAIT);
            if probe.is_err_and(|error| error != Errno::AGAIN) {
                return eprintln!("not checked: this file system does not say what is cached");
            }
            scratch.run(read(SECTORS - 1)).unwrap_err();
            assert!(!is_first_page_cached(&file), "{interface:?}");
        });
    }
}

/// No test can cut the power under a real file, and a killed process leaves its writes in the
/// kernel. But a flush can only learn of the kernel's error by making the call and waiting for it.
#[test]
fn a_flush_asks_the_kernel_to_sync_and_reports_its_answer() {
    for options in EVERY_KIND {
        let Scratch { _folder, path, disk } = Scratch::new(&options);
        drop(disk);
        with_failing_syncs(|| {
            let scratch = Scratch { disk: open(&path, &options).unwrap(), path, _folder };
            for _ in 0..3 {
                scratch.run(write(0, 1)).unwrap();
                let error = std::io::Error::from_raw_os_error(libc::EIO);
                assert_eq!(scratch.run(Command::Flush), Err(error.into()), "{options:?}");
            }
        });
    }
}

#[test]
fn a_new_file_is_not_used_before_it_is_durable() {
    let folder = new_folder();
    with_failing_syncs(|| {
        assert!(matches!(open(&folder.path().join("disk"), &PLAIN), Err(OpenError::Io { .. })));
    });
}

#[test]
fn a_request_off_the_disk_or_off_a_sector_fails_and_changes_nothing() {
    for options in EVERY_KIND {
        let scratch = Scratch::new(&options);
        scratch.run(write(SECTORS, 1)).unwrap_err();
        scratch.run(Command::Write { offset: 1, data: filled(1).into() }).unwrap_err();
        assert_eq!(Some(scratch.path.metadata().unwrap().len()), options.create_bytes);
        assert_eq!(scratch.run(read(0)).unwrap(), filled(0));
    }
}

#[test]
fn a_file_that_shrinks_gives_errors_rather_than_zeros() {
    for options in EVERY_KIND {
        let scratch = Scratch::new(&options);
        let file = std::fs::File::options().write(true).open(&scratch.path).unwrap();
        file.set_len(SECTOR_BYTES as u64).unwrap();
        scratch.run(Command::Read { offset: 0, len: 2 * SECTOR_BYTES }).unwrap_err();
    }
}

#[test]
fn a_sink_may_submit_more_and_may_drop_the_disk() {
    fn chain(disk: Arc<Disk>, left: usize, done: mpsc::Sender<()>) {
        let io = Io {
            id: IoId(0),
            command: write(left, 1),
            priority: Priority::Foreground,
            activity: Activity::Commit,
        };
        let next = disk.clone();
        let sink: Sink = Arc::new(move |_| match left {
            0 => done.send(()).unwrap(),
            _ => chain(next.clone(), left - 1, done.clone()),
        });
        disk.submit(io, &sink);
    }
    for options in EVERY_KIND {
        let Scratch { _folder, path, disk } = Scratch::new(&options);
        let (done, finished) = mpsc::channel();
        chain(disk, 10, done);
        finished.recv().unwrap();
        open(&path, &options).expect("the lock went with the last handle");
    }
}

#[test]
fn requests_in_flight_outlive_the_handle() {
    for options in EVERY_KIND {
        let scratch = Scratch::new(&options);
        let completions = scratch.submit((0..30).map(read));
        drop(scratch);
        assert_eq!(completions.iter().filter(|completion| completion.result.is_ok()).count(), 30);
    }
}

#[test]
fn a_new_file_is_sparse_and_an_old_one_keeps_its_size() {
    let Scratch { _folder, path, disk } =
        Scratch::new(&Options { create_bytes: Some(1 << 34), ..PLAIN });
    assert!(path.metadata().unwrap().blocks() < 1000);
    drop(disk);
    assert_eq!(open(&path, &PLAIN).unwrap().size_bytes(), 1 << 34);
}

#[test]
fn what_is_missing_in_use_or_no_file_is_refused() {
    let scratch = Scratch::new(&PLAIN);
    scratch.run_all([write(0, 1)]);
    assert!(matches!(open(&scratch.path, &PLAIN), Err(OpenError::InUse(_))));
    assert_eq!(scratch.file_start(1), filled(1));

    let missing = scratch.path.with_file_name("missing");
    assert!(matches!(open(&missing, &Options::default()), Err(OpenError::Missing(_))));
    assert!(!missing.exists());
    assert!(matches!(open("/dev/null".as_ref(), &PLAIN), Err(OpenError::NotADisk(_))));
}

#[test]
fn the_hdd_profile_is_never_faster_than_its_arithmetic() {
    let (scratch, started) = (Scratch::new(&HDD), Instant::now());
    // Each of these crosses the whole stroke, which takes 15 ms.
    (0..20).for_each(|nth| _ = scratch.run_all([read([SECTORS - 1, 0][nth % 2])]));
    scratch.run_all([write(SECTORS - 1, 1)]);
    scratch.run_all([Command::Flush]);
    let work = scratch.disk.usage().unwrap().total();
    assert_eq!((work.accesses, work.time.seek.as_millis()), (21, 21 * 15 - 1));
    let spent = work.time.total();
    assert!(started.elapsed() >= spent);
}

#[test]
fn between_flushes_the_file_shows_what_a_power_cut_might_leave() {
    let scratch = Scratch::new(&FAULTY);
    let mut seen = BTreeSet::new();
    let wanted = ["kept kept", "kept dropped", "dropped kept", "dropped dropped", "torn kept"];
    for round in 1..2000 {
        scratch.run_all([write(0, round)]);
        scratch.run_all([write(1, round)]);
        assert_eq!(scratch.run_all([read(0), read(1)]), [filled(round), filled(round)]);
        let file = scratch.file_start(2);
        assert!(file.iter().all(|&byte| byte == round as u8 || byte == (round - 1) as u8));
        let fates = file.chunks(SECTOR_BYTES).map(|sector| match sector {
            _ if sector == filled(round) => "kept",
            _ if sector == filled(round - 1) => "dropped",
            _ => "torn",
        });
        seen.insert(fates.collect::<Vec<_>>().join(" "));

        scratch.run_all([Command::Flush]);
        assert!(scratch.file_start(2) == filled(round).repeat(2));
        if wanted.iter().all(|state| seen.contains(*state)) {
            return;
        }
    }
    panic!("only ever saw {seen:?}");
}

#[test]
fn a_control_file_switches_faults_on_and_off() {
    let (scratch, healthy) = (Scratch::new(&FAULTY), Faults::default());
    scratch.control(1, Faults { read_flip: 1.0, flush_error: 1.0, write_error: 1.0, ..healthy });
    let flipped = scratch.run(read(0)).unwrap();
    assert_eq!(flipped.iter().map(|byte| byte.count_ones()).sum::<u32>(), 1);
    scratch.run(write(9, 1)).unwrap_err();
    scratch.run(Command::Flush).unwrap_err();

    scratch.control(1, Faults { failed: true, ..healthy });
    scratch.run(read(0)).unwrap_err();
    scratch.run(write(0, 1)).unwrap_err();

    scratch.control(1, healthy);
    assert_eq!(scratch.run(read(0)).unwrap(), filled(0));
}

#[test]
fn lifting_a_slowdown_releases_the_request_that_it_holds() {
    let scratch = Scratch::new(&FAULTY);
    scratch.control(u32::MAX, Faults::default());
    let held = scratch.submit([read(5)]);
    assert!(held.recv_timeout(Duration::from_millis(200)).is_err());
    scratch.control(1, Faults::default());
    held.recv_timeout(Duration::from_secs(60)).unwrap().result.unwrap();
}

#[test]
fn a_slowed_disk_takes_a_hundred_times_as_long() {
    for (profile, least_millis) in [(Profile::Native, 9), (Profile::Hdd, 1400)] {
        let scratch = Scratch::new(&Options { profile, ..FAULTY });
        scratch.control(100, Faults::default());
        let started = Instant::now();
        scratch.run_all([read(SECTORS - 1)]);
        assert!(started.elapsed() >= Duration::from_millis(least_millis));
    }
}

const INSIDE: &str = "CAIRN_TEST_IS_ON_RAMFS";

/// Some of these tests, run again on a ramfs in a namespace. It must end before any test opens a file:
/// a child that is starting shares every descriptor, and would keep the lock of one that is closed.
static ON_RAMFS: LazyLock<Option<std::io::Result<Output>>> = LazyLock::new(|| {
    let folder = tempfile::tempdir().unwrap();
    let mut unshare = std::process::Command::new("unshare");
    unshare
        .args((!rustix::process::geteuid().is_root()).then_some("--map-root-user"))
        .args(["--mount", "sh", "-c"])
        .arg(r#"mount -t ramfs none "$TMPDIR" && exec "$0" "$@""#)
        .arg(std::env::current_exe().unwrap())
        .args(["without_direct_io", "right_bytes", "off_a_sector", "shrinks", "in_use"])
        .env(INSIDE, "")
        .env("TMPDIR", folder.path());
    std::env::var_os(INSIDE).is_none().then(|| unshare.output())
});

fn new_folder() -> tempfile::TempDir {
    LazyLock::force(&ON_RAMFS);
    tempfile::tempdir().unwrap()
}

/// No file on a ramfs can bypass the page cache.
#[test]
fn on_a_file_system_without_direct_io_the_page_cache_serves_as_well() {
    let Some(output) = &*ON_RAMFS else {
        return assert!(Scratch::new(&PLAIN).disk.description().ends_with("buffered"));
    };
    let output = output.as_ref().expect("unshare, from util-linux");
    assert!(String::from_utf8_lossy(&output.stdout).contains("ok. 5 passed"), "{output:?}");
}

#[test]
fn a_flash_area_is_a_locked_file_that_has_its_room_and_takes_none_of_the_platters_time() {
    for options in EVERY_KIND {
        let scratch = Scratch::with_flash(&options);
        let before = scratch.disk.usage();
        for command in [write(FLASH + 1, 7), Command::FlushFlash] {
            scratch.run(command).unwrap();
        }
        assert_eq!(scratch.disk.usage(), before);
        assert_eq!(scratch.run_all([read(1), read(FLASH + 1)]), [filled(0), filled(7)]);
        let file = File::open(scratch.disk.flash_file().unwrap()).unwrap();
        assert!(file.try_lock_shared().is_err());
        assert!(file.metadata().unwrap().blocks() * 512 >= FLASH_BYTES);
        let beyond = read(FLASH + FLASH_BYTES as usize / SECTOR_BYTES);
        assert!(scratch.run(beyond).unwrap_err().is_of_flash());
    }
}

#[test]
fn a_flush_of_the_platter_leaves_writes_to_flash_open_to_a_power_cut() {
    let scratch = Scratch::with_flash(&FAULTY);
    let is_always_kept = |flush: Command| {
        (1..200).all(|fill| {
            scratch.run(write(FLASH, fill)).unwrap();
            scratch.run(flush.clone()).unwrap();
            let left = std::fs::read(scratch.disk.flash_file().unwrap()).unwrap();
            scratch.run(Command::FlushFlash).unwrap();
            left[..SECTOR_BYTES] == filled(fill)
        })
    };
    assert_eq!([Command::Flush, Command::FlushFlash].map(is_always_kept), [false, true]);
}

#[test]
fn only_a_flash_area_that_was_emptied_gives_its_file_to_the_next() {
    for is_emptied in [false, true] {
        let (scratch, zeros) = (Scratch::with_flash(&PLAIN), filled(0));
        let disk = &scratch.disk;
        scratch.run(write(FLASH + 1, 1)).unwrap();
        disk.release_flash(is_emptied);
        assert_eq!(disk.is_flash_fit(), Some(false));
        disk.tend_flash(FLASH_BYTES).unwrap();
        assert_eq!(disk.is_flash_fit(), Some(true));
        disk.name_flash(2, FLASH_BYTES);
        scratch.run(write(FLASH + 1, 2)).unwrap();
        disk.name_flash(1, FLASH_BYTES);
        let first = scratch.run(read(FLASH + 1)).unwrap();
        assert_eq!(first, if is_emptied { zeros } else { filled(1) });
    }
}

#[test]
fn a_disk_that_finds_its_log_after_a_crash_keeps_no_spare_beside_it() {
    let scratch = Scratch::with_flash(&PLAIN);
    let (disk, folder) = (&scratch.disk, scratch.path.parent().unwrap());
    let spares = || {
        let names = folder.read_dir().unwrap().map(|it| it.unwrap().file_name());
        names.filter(|it| it.to_string_lossy().starts_with("spare-")).count()
    };
    disk.tend_flash(FLASH_BYTES).unwrap();
    assert_eq!(spares(), 1, "the takeover has yet to use it");
    scratch.run(write(FLASH + 1, 1)).unwrap();
    // As a new process does, before recovery has read the superblock.
    disk.release_flash(false);
    disk.tend_flash(FLASH_BYTES).unwrap();
    assert_eq!(spares(), 1);
    disk.name_flash(1, FLASH_BYTES);
    assert_eq!(scratch.run(read(FLASH + 1)).unwrap(), filled(1));
    disk.tend_flash(FLASH_BYTES).unwrap();
    assert_eq!((spares(), disk.is_flash_fit()), (0, Some(true)));
}
