//! The *survey*: one pass over the index after opening, which finds the pieces and holes again.
//!
//! The disk says only which extents were split, and even that is a hint: any closed extent could be
//! split around what the index points at. Until the pass ends they are ordinary closed extents, and
//! bodies go to others.
//!
//! The same pass finds the owners of what is on flash.

use std::collections::BTreeSet;

use super::Store;
use super::walks::Job;
use crate::chunk::Chunk;
use crate::entry::Entry;
use crate::pieces::{Pieces, row_of};
use crate::place::ExtentId;
use crate::{Edge, Geometry};

pub struct Survey {
    extents: BTreeSet<ExtentId>,
    small_bytes: u32,
    found: Pieces,
}

impl Survey {
    pub fn count(&mut self, old: Option<&Entry>, new: Option<&Entry>, geometry: &Geometry) {
        new.iter().flat_map(|new| new.chunks()).for_each(|chunk| self.discover(chunk, geometry));
        old.iter().flat_map(|old| old.chunks()).for_each(|chunk| self.found.release(chunk.place));
    }

    fn discover(&mut self, chunk: &Chunk, geometry: &Geometry) {
        if self.extents.contains(&chunk.place.extent) {
            self.found.discover(row_of(chunk, self.small_bytes, geometry));
        }
    }
}

impl Store {
    /// Called once the first checkpoint is durable, so that no rot can take back what recovery found.
    pub(super) fn begin_survey(&mut self) {
        let extents = self.medium.extents.unsurveyed.clone();
        let small_bytes = self.config.bodies.small_extent_bytes;
        let mut survey = Survey { extents, small_bytes, found: Pieces::default() };
        if !self.medium.scheduler.keeps(Edge::SurveyBeforeReuse) {
            self.adopt_pieces(&mut survey);
            survey.extents.clear();
        }
        if self.flash_live_bytes() > 0 {
            self.flash.surveyed = self.medium.scheduler.promise();
        }
        if !survey.extents.is_empty() || self.flash_live_bytes() > 0 {
            self.walks.start_in_place_of_warming(Job::Survey(survey));
        }
    }

    pub(super) fn end_survey(&mut self, mut survey: Survey) {
        self.adopt_pieces(&mut survey);
        if !self.medium.scheduler.is_durable(self.flash.surveyed) {
            self.medium.scheduler.keep(self.flash.surveyed, &[]);
        }
    }

    fn adopt_pieces(&mut self, survey: &mut Survey) {
        let geometry = self.medium.geometry;
        self.holds.chunks().for_each(|chunk| survey.discover(chunk, &geometry));
        self.medium.extents.split_surveyed(&mut survey.found, geometry.extent_bytes);
    }
}
